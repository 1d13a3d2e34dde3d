package tessel.programs;

import tessel.TBag;
import tessel.TCounter;
import tessel.TVar;
import tessel.Tessel;
import tessel.Tx;
import tessel.TypeOf;

/**
 * A picker for examples/warehouse.py. It shares its bags and bins with those in other languages.
 */
public final class Picker {
  // Python's dataclasses of the same names.
  record Job(long number, TCounter source, TCounter target, long count) {
    boolean fill(Tx tx) {
      source.take(tx, count); // Retries if the bin is short.
      target.add(tx, count);
      return true;
    }
  }

  record Receipt(Job job, String picker, boolean filled) {}

  record Dock(
      TBag<Job> rush,
      TBag<Job> routine,
      TBag<Receipt> receipts,
      TCounter present,
      TVar<Boolean> open) {
    /** Does a rush job or else a routine one, and returns whether there may be more to do. */
    boolean pick(Tx tx) {
      Job job = tx.orElse(rush::take, routine::take, _ -> open.read(tx) ? tx.retry() : null);
      if (job != null) {
        receipts.put(tx, new Receipt(job, "Java", tx.orElse(job::fill, _ -> false)));
      }
      return job != null;
    }
  }

  public static void main(String[] args) {
    try (Tessel tessel = Tessel.connect()) {
      Dock dock =
          tessel.atomically(
              tx -> tx.waitFor("warehouse/dock", new TypeOf<TVar<Dock>>() {}).read(tx));
      tessel.run(tx -> dock.present.add(tx, 1));
      while (tessel.atomically(dock::pick)) {}
    }
  }
}
