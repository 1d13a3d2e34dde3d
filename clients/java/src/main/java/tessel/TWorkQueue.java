package tessel;

import java.lang.reflect.Type;
import java.time.Duration;
import java.util.List;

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

  /** Adds a job. */
  public void put(Tx tx, T job) {
    tx.ask(Object.class, "work-queue.put", this, job);
  }

  /** Adds a job when it is due, by a new timer. */
  public TTimer putLater(Tx tx, T job, Due due) {
    return tx.ask(TTimer.class, "work-queue.put_later", this, job, due.argument);
  }

  /** Claims the oldest free job until {@code duration} after the commit, or retries if none is. */
  public Claim<T> claim(Tx tx, Duration duration) {
    List<Object> reply = tx.ask(List.class, "work-queue.claim", this, Tessel.seconds(duration));
    return new Claim<>(
        (Lease) reply.get(0),
        (Long) reply.get(1),
        () -> tx.decode((byte[]) reply.get(2), content(0)));
  }

  /** How many jobs can be claimed now. This conflicts with every put and claim. */
  public long size(Tx tx) {
    return tx.ask(Long.class, "work-queue.len", this);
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
