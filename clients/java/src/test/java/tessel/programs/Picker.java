package tessel.programs;

import java.time.Duration;
import java.util.Map;
import tessel.Claim;
import tessel.Field;
import tessel.TBag;
import tessel.TCounter;
import tessel.TVar;
import tessel.TWorkQueue;
import tessel.Tessel;
import tessel.TesselException;
import tessel.Tx;
import tessel.TypeOf;

/**
 * A picker for examples/warehouse.py. It shares its jobs and bins with those in other languages.
 */
public final class Picker {
  // Python's dataclasses of the same names. Each `unknown` keeps what a newer program adds.
  record Job(
      long number,
      TCounter source,
      TCounter target,
      long count,
      @Field(Field.UNKNOWN) Map<String, Object> unknown) {
    boolean fill(Tx tx) {
      source.take(tx, count); // Retries if the bin is short.
      target.add(tx, count);
      return true;
    }
  }

  record Receipt(
      Job job, String picker, boolean filled, @Field(Field.UNKNOWN) Map<String, Object> unknown) {}

  record Dock(
      TWorkQueue<Job> jobs,
      TBag<Receipt> receipts,
      TCounter present,
      TVar<Boolean> open,
      @Field(Field.UNKNOWN) Map<String, Object> unknown) {
    /** Parks while there is no job, unless the dock has closed. */
    Claim<Job> claim(Tx tx) {
      return tx.orElse(
          _ -> jobs.claim(tx, Duration.ofSeconds(2)), _ -> open.read(tx) ? tx.retry() : null);
    }

    void pick(Tx tx, Claim<Job> claim) {
      claim.lease().finish(tx);
      boolean filled = tx.orElse(claim.job()::fill, _ -> false);
      receipts.put(tx, new Receipt(claim.job(), "Java", filled, Map.of()));
    }

    /** Does one job, and returns whether there may be more to do. */
    boolean work(Tessel tessel) {
      Claim<Job> claim = tessel.atomically(this::claim);
      if (claim == null) {
        return false;
      }
      try {
        tessel.run(tx -> pick(tx, claim));
      } catch (TesselException e) {
        // If the lease is lost, the job is another picker's by now.
        if (e.kind() != TesselException.Kind.LEASE_LOST) {
          throw e;
        }
      }
      return true;
    }
  }

  public static void main(String[] args) {
    try (Tessel tessel = Tessel.connect()) {
      Dock dock =
          tessel.atomically(
              tx -> tx.waitFor("warehouse/dock", new TypeOf<TVar<Dock>>() {}).read(tx));
      tessel.run(tx -> dock.present.add(tx, 1));
      while (dock.work(tessel)) {}
    }
  }
}
