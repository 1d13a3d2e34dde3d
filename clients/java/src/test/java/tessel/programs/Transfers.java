package tessel.programs;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import tessel.TVar;
import tessel.Tessel;
import tessel.Tx;
import tessel.TypeOf;

/** The Java part of the benchmark that clients/conformance/transfers.py describes. */
public final class Transfers {
  private static final LongAdder DONE = new LongAdder();
  private static volatile boolean stopping;

  static void move(Tx tx, TVar<Long> from, TVar<Long> to) {
    List<Long> stock = tx.readVars(List.of(from, to));
    from.write(tx, stock.get(0) - 1);
    to.write(tx, stock.get(1) + 1);
  }

  static void transferUntilStopped(Tessel tessel, List<TVar<Long>> bins) {
    while (!stopping) {
      int from = ThreadLocalRandom.current().nextInt(bins.size());
      int to = (from + ThreadLocalRandom.current().nextInt(1, bins.size())) % bins.size();
      tessel.run(tx -> move(tx, bins.get(from), bins.get(to)));
      DONE.increment();
    }
  }

  public static void main(String[] args) throws InterruptedException {
    Duration span = Duration.parse("PT" + args[1] + "S");
    try (Tessel tessel = Tessel.connect()) {
      var type = new TypeOf<TVar<List<TVar<Long>>>>() {};
      List<TVar<Long>> bins = tessel.atomically(tx -> tx.lookup("transfers/bins", type).read(tx));
      List<Thread> callers =
          IntStream.range(0, Integer.parseInt(args[0]))
              .mapToObj(_ -> Thread.startVirtualThread(() -> transferUntilStopped(tessel, bins)))
              .toList();
      Thread.sleep(span);
      long before = DONE.sum();
      long began = System.nanoTime();
      Thread.sleep(span);
      System.out.println((DONE.sum() - before) * 1e9 / (System.nanoTime() - began));
      stopping = true;
      for (Thread caller : callers) {
        caller.join();
      }
    }
  }
}
