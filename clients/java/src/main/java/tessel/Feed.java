package tessel;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives every committed change to some variables, as whole transactions, in an order that replays
 * to the true state. See {@link Tessel#feed}. A position is text, and positions sort as text.
 */
public final class Feed implements AutoCloseable {
  /**
   * What one committed transaction did to the variables that a feed follows.
   *
   * @param position what to save once the transaction has been dealt with
   * @param time when it committed, by its hosts' clocks
   * @param changes there is at least one
   */
  public record Transaction(String position, Instant time, List<Change> changes) {}

  private final Tessel tessel;
  private final long number;

  /** How many times {@link #next} has returned. Another thread's reply may be on its way. */
  private final AtomicLong returned;

  Feed(Tessel tessel, long number) {
    this(tessel, number, new AtomicLong());
  }

  private Feed(Tessel tessel, long number, AtomicLong returned) {
    this.returned = returned;
    this.tessel = tessel;
    this.number = number;
  }

  /** The same feed, but each call through it gives up after {@code timeout}. */
  public Feed within(Duration timeout) {
    return new Feed(tessel.within(timeout), number, returned);
  }

  /** Waits for the next transactions, through outages too. A timeout or interrupt loses nothing. */
  public List<Transaction> next() {
    Tessel.refuseNesting();
    List<List<?>> reply = tessel.ask(List.class, "feed.next", number);
    List<Transaction> transactions = reply.stream().map(Feed::transaction).toList();
    returned.incrementAndGet();
    return transactions;
  }

  /** Every transaction up to here has been returned. It advances while nothing changes, too. */
  public String position() {
    return tessel.ask(String.class, "feed.position", number, returned.get());
  }

  /** Records that the consumer is done up to {@code position}, and is to resume there. */
  public void save(String position) {
    Tessel.refuseNesting();
    tessel.ask(Object.class, "feed.save", number, position);
  }

  /** As {@link #save}, as part of a transaction. */
  public void saveIn(Tx tx, String position) {
    tx.ask(Object.class, "save_feed", number, position);
  }

  /**
   * Saves {@code position} and goes on from there. It may be a snapshot's, or be kept elsewhere.
   */
  public void seek(String position) {
    Tessel.refuseNesting();
    tessel.ask(Object.class, "feed.seek", number, position);
  }

  /** Stops reading. A consumer that has a name stays, until {@link Tessel#dropFeed}. */
  @Override
  public void close() {
    // An interrupt is how a reader is stopped, and must not keep it from closing its feed.
    boolean wasInterrupted = Thread.interrupted();
    try {
      tessel.ask(Object.class, "feed.close", number);
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private static Transaction transaction(List<?> parts) {
    long micros = Math.round(((Number) parts.get(1)).doubleValue() * 1e6);
    List<Change> changes = new ArrayList<>();
    for (Object change : (List<?>) parts.get(2)) {
      changes.add(new Change((List<?>) change));
    }
    return new Transaction(
        (String) parts.get(0), Instant.EPOCH.plus(micros, ChronoUnit.MICROS), changes);
  }
}
