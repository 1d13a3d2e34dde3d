package tessel;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * The threads that one run of a body makes.
 *
 * <p>Such a thread may have the body's {@code tx}. So the attempt stays open until the thread has
 * ended or is waiting for another, as an idle thread of a pool is. Any use of {@code tx} meanwhile
 * fails the attempt. The wait is short and ends in a commit, since a correct body may start a
 * thread that lasts. Java cannot list virtual threads, so they are missed.
 */
final class NewThreads {
  /**
   * The longest wait. It is short because the attempt may be holding locks. Only tests change it.
   */
  static volatile Duration longestWait = Duration.ofMillis(100);

  private static final InheritableThreadLocal<NewThreads> OF_BODY =
      new InheritableThreadLocal<>() {
        /** A thread's constructor calls this, just after it has taken the next id. */
        @Override
        protected NewThreads childValue(NewThreads made) {
          if (made != null) {
            made.ids.add(new Thread(null, null, "", 0, false).threadId() - 1);
          }
          return null;
        }
      };

  private final Set<Long> ids = new HashSet<>();

  /** How long a call may wait now, given its {@code nanoTime} at the start, and any timeout. */
  static Duration patience(long start, Duration timeout) {
    Duration share =
        timeout == null ? longestWait : timeout.minusNanos(System.nanoTime() - start).dividedBy(4);
    return share.compareTo(longestWait) < 0 ? share : longestWait;
  }

  /** Runs {@code body}, and notes the threads that it makes. */
  <T, X extends Exception> T watch(Body<T, X> body, Tx tx) throws X {
    OF_BODY.set(this);
    try {
      return body.run(tx);
    } finally {
      OF_BODY.set(null);
    }
  }

  /**
   * Waits up to {@code patience} while any is busy, or until an interrupt. Returns whether there
   * were any.
   */
  boolean await(Duration patience) {
    if (ids.isEmpty() || !patience.isPositive()) {
      return false;
    }
    long deadline = System.nanoTime() + patience.toNanos();
    try {
      for (Thread thread : platformThreads()) {
        boolean isNew = thread != null && ids.contains(thread.threadId());
        while (isNew && isBusy(thread) && deadline - System.nanoTime() > 0) {
          thread.join(1);
        }
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
    return true;
  }

  /** Whether it is running or sleeping, and so will go on without the help of another thread. */
  private static boolean isBusy(Thread thread) {
    return switch (thread.getState()) {
      case RUNNABLE, BLOCKED -> true;
      case TIMED_WAITING -> LockSupport.getBlocker(thread) == null;
      case NEW, WAITING, TERMINATED -> false;
    };
  }

  /** Every one that is alive, and then nulls. */
  private static Thread[] platformThreads() {
    ThreadGroup root = Thread.currentThread().getThreadGroup();
    while (root.getParent() != null) {
      root = root.getParent();
    }
    Thread[] threads = new Thread[2 * root.activeCount()];
    root.enumerate(threads);
    return threads;
  }
}
