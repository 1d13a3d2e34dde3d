package tessel;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;

/**
 * All that a {@link TWorkQueue} knows of one job.
 *
 * @param <T> the type of the job
 */
public final class JobInfo<T> {
  /** The native library's {@code [id, state, job, priority, group, tries, due, reason]}. */
  private final List<?> parts;

  private final Decoded<T> job;

  JobInfo(List<?> parts, Function<byte[], T> decode) {
    this.parts = parts;
    job = Decoded.by(() -> decode.apply((byte[]) parts.get(2)));
  }

  /** The id that it was given, or else one that begins with {@code #}. */
  public String id() {
    return (String) parts.get(0);
  }

  /** Where it is in its life. */
  public JobState state() {
    return JobState.valueOf(((String) parts.get(1)).toUpperCase(Locale.ROOT));
  }

  /** The job. This throws {@link UndecodableException} if it has ended, or is not a {@code T}. */
  public T job() {
    return job.get();
  }

  /** Whether {@link #job} would succeed. */
  public boolean isDecoded() {
    return job.failure() == null;
  }

  /** Its priority. */
  public int priority() {
    return ((Long) parts.get(3)).intValue();
  }

  /** Its group, if it has one. */
  public Optional<String> group() {
    return Optional.ofNullable((String) parts.get(4));
  }

  /** How many tries it has used, including one that is under way. */
  public long tries() {
    return (Long) parts.get(5);
  }

  /** When its delay or its lease ends, if it has either. */
  public Optional<Instant> due() {
    return Due.instant(((List<?>) parts.get(6)).stream().map(Double.class::cast).toList());
  }

  /** Why its last try failed, if one has. */
  public Optional<String> reason() {
    return Optional.ofNullable((String) parts.get(7));
  }
}
