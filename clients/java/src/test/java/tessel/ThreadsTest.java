package tessel;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** Tests which threads the client depends on. These need a node at $TESSEL_ADDRESS. */
class ThreadsTest {
  @Test
  void aThreadThatIsNotJoinedFailsTheAttemptIfItSoonUsesTheTx() {
    Duration usual = NewThreads.longestWait;
    NewThreads.longestWait = Duration.ofMinutes(1); // A busy machine may be slow to run the thread.
    try (Tessel tessel = Tessel.connect()) {
      TCounter source = tessel.atomically(tx -> tx.counter(5));
      Body.Statement<RuntimeException> body =
          tx -> {
            source.add(tx, 1);
            Runnable take =
                () -> {
                  LockSupport.parkNanos(50_000_000);
                  source.take(tx, 1);
                };
            new Thread(new FutureTask<>(take, null)).start();
          };
      TesselException refusal = assertThrows(TesselException.class, () -> tessel.run(body));
      assertEquals(TesselException.Kind.MISUSE, refusal.kind());
      assertEquals(5, tessel.atomically(source::get));
    } finally {
      NewThreads.longestWait = usual;
    }
  }

  @Test
  void aBodyCommitsThoughItsThreadNeverRests() {
    AtomicBoolean hasCommitted = new AtomicBoolean();
    try (Tessel tessel = Tessel.connect()) {
      Runnable poll =
          () -> {
            while (!hasCommitted.get()) {
              LockSupport.parkNanos(1_000_000);
            }
          };
      tessel.run(tx -> new Thread(poll).start());
    } finally {
      hasCommitted.set(true);
    }
  }

  @Test
  void anAttemptDoesNotWaitForIdlePoolsNorForAThreadThatWaitsForTheCommit() throws Exception {
    Duration usual = NewThreads.longestWait;
    NewThreads.longestWait = Duration.ofHours(1);
    CountDownLatch hasCommitted = new CountDownLatch(1);
    try (Tessel tessel = Tessel.connect();
        ExecutorService fixed = Executors.newFixedThreadPool(2);
        ExecutorService cached = Executors.newCachedThreadPool();
        ExecutorService scheduled = Executors.newScheduledThreadPool(1);
        ExecutorService stealing = Executors.newWorkStealingPool()) {
      Body.Statement<Exception> body =
          tx -> {
            for (ExecutorService pool : List.of(fixed, cached, scheduled, stealing)) {
              pool.submit(() -> 1).get();
            }
            fixed.submit(() -> hasCommitted.await(1, TimeUnit.MINUTES));
          };
      assertTimeoutPreemptively(Duration.ofSeconds(50), () -> tessel.run(body));
      hasCommitted.countDown();
    } finally {
      NewThreads.longestWait = usual;
    }
  }

  @Test
  void aCallEndsWhileEveryCarrierOfVirtualThreadsIsBusy() throws InterruptedException {
    int carriers = Runtime.getRuntime().availableProcessors();
    AtomicInteger busy = new AtomicInteger();
    AtomicBoolean hasEnded = new AtomicBoolean();
    try (Tessel tessel = Tessel.connect()) {
      try {
        for (int i = 0; i < carriers; i++) {
          Thread.startVirtualThread(
              () -> {
                busy.incrementAndGet();
                while (!hasEnded.get()) {
                  Thread.onSpinWait();
                }
              });
        }
        while (busy.get() < carriers) {
          Thread.sleep(1);
        }
        Thread caller = Thread.ofPlatform().start(() -> tessel.run(tx -> tx.counter(0)));
        assertEquals(true, caller.join(Duration.ofSeconds(60)), "the call got no reply");
      } finally {
        hasEnded.set(true);
      }
    }
  }
}
