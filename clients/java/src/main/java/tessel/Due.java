package tessel;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;

/**
 * When a {@link TTimer} fires. A delay is measured in elapsed time. An instant goes by the wall
 * clock of the host's leader.
 */
public final class Due {
  /** The due time in the form that the native library takes. */
  final List<Object> argument;

  private Due(String base, Duration span) {
    argument = List.of(base, Tessel.seconds(span));
  }

  /** The time that is {@code delay} after the transaction commits. */
  public static Due after(Duration delay) {
    return new Due("after", delay);
  }

  /** The given time. */
  public static Due at(Instant time) {
    return new Due("at", Duration.between(Instant.EPOCH, time));
  }

  /** A time that the native library gave as a list of one or none, in seconds since 1970. */
  static Optional<Instant> instant(List<Double> found) {
    return found.stream()
        .findAny()
        .map(seconds -> Instant.EPOCH.plus(Math.round(seconds * 1e6), ChronoUnit.MICROS));
  }
}
