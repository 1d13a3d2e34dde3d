package tessel;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Tests which threads the client depends on. These need a node at $TESSEL_ADDRESS. */
class ThreadsTest {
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
