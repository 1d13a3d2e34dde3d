package tessel;

import java.lang.reflect.Type;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Jobs that outlive their workers.
 *
 * <p>A worker claims a job in one transaction, works on it outside any, and finishes it in another,
 * together with the job's effects. If the claim's {@link Lease} runs out first, the job comes again
 * and the late worker's finish fails, so the effects apply once.
 */
public final class TWorkQueue<T> extends Handle {
  TWorkQueue(byte[] bytes, Type type) {
    super(bytes, type);
  }

  /** Adds a job that has no options. */
  public void put(Tx tx, T job) {
    tx.ask(Object.class, "work-queue.put", this, checked(job));
  }

  /** Adds a job, and returns its id. If its options give an id that is taken, this does nothing. */
  public Optional<String> submit(Tx tx, T job, JobOptions options) {
    return Optional.ofNullable(
        tx.ask(Object.class, "work-queue.submit", this, checked(job), options.argument));
  }

  /** Adds a job when it is due, by a new timer. */
  public TTimer putLater(Tx tx, T job, Due due) {
    return tx.ask(TTimer.class, "work-queue.put_later", this, checked(job), due.argument);
  }

  /** Claims the next job until {@code duration} after the commit, or retries if there is none. */
  public Claim<T> claim(Tx tx, Duration duration) {
    List<Object> reply = tx.ask(List.class, "work-queue.claim", this, Tessel.seconds(duration));
    return new Claim<>(
        (Lease) reply.get(0),
        (Long) reply.get(1),
        (String) reply.get(3),
        () -> Decoder.reply((byte[]) reply.get(2), content(0)));
  }

  /** How many jobs can be claimed now. This conflicts with every put and claim. */
  public long size(Tx tx) {
    return tx.ask(Long.class, "work-queue.len", this);
  }

  /** The job with this id, if the queue has it or still remembers it. */
  public Optional<JobInfo<T>> job(Tx tx, String id) {
    return described(tx, tx.ask(List.class, "work-queue.job", this, id)).stream().findAny();
  }

  /** Ends a job, whatever its state. Returns whether there was one. */
  public boolean cancel(Tx tx, String id) {
    return tx.ask(Boolean.class, "work-queue.cancel", this, id);
  }

  /** Gives a job another priority. Returns whether there was one. */
  public boolean setPriority(Tx tx, String id, int priority) {
    return tx.ask(Boolean.class, "work-queue.set_priority", this, id, priority);
  }

  /** Gives a ready or delayed job another due time. Returns whether there was one. */
  public boolean reschedule(Tx tx, String id, Due due) {
    return tx.ask(Boolean.class, "work-queue.reschedule", this, id, due.argument);
  }

  /** Queues a dead job again, with all its tries. Returns whether it was dead. */
  public boolean revive(Tx tx, String id) {
    return tx.ask(Boolean.class, "work-queue.revive", this, id);
  }

  /**
   * How many jobs are in each state. This holds up no claim if it is a whole body, or is read in a
   * snapshot. A transaction that does more conflicts with every change to the queue.
   */
  public JobCounts counts(Tx tx) {
    List<Number> it = tx.ask(List.class, "work-queue.counts", this);
    Duration oldest = Duration.ofMillis(Math.round(it.get(4).doubleValue() * 1000));
    return new JobCounts(
        (Long) it.get(0), (Long) it.get(1), (Long) it.get(2), (Long) it.get(3), oldest);
  }

  /** Some jobs, and the cursor of the next page, which is null after the last. */
  public record Page<T>(List<JobInfo<T>> jobs, String next) {}

  /**
   * Up to {@code limit} of the jobs in a state, which may be 1,000 at most. The first page's {@code
   * cursor} is null. This conflicts as {@link #counts} does.
   */
  public Page<T> page(Tx tx, JobState state, String cursor, int limit) {
    String word = state.name().toLowerCase(Locale.ROOT);
    List<Object> reply = tx.ask(List.class, "work-queue.page", this, word, cursor, limit);
    return new Page<>(described(tx, (List<?>) reply.get(0)), (String) reply.get(1));
  }

  private List<JobInfo<T>> described(Tx tx, List<?> found) {
    List<JobInfo<T>> jobs = new ArrayList<>();
    for (Object parts : found) {
      jobs.add(new JobInfo<>((List<?>) parts, job -> Decoder.reply(job, content(0))));
    }
    return jobs;
  }

  /** How many times a job may be claimed. */
  public long maxTries() {
    return extent();
  }

  /**
   * The jobs that have had all their tries, oldest first. Some may be there because they are not a
   * {@code T}. This sends no message.
   */
  public TQueue<Object> deadLetters() {
    return Native.askProcess(TQueue.class, "dead_letters", this);
  }
}
