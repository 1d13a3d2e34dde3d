package tessel;

import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/** One run of a body. Only the body's thread uses it, so there is at most one innermost branch. */
final class Attempt {
  final int number;
  final String reason;

  private final Connection connection;
  private final long call;
  private final Thread owner = Thread.currentThread();
  private final List<Runnable> actions = new ArrayList<>();
  private final Map<Long, AtomicReference<Result>> slots = new HashMap<>();
  private final List<Handle> untyped = new ArrayList<>();
  private final long bodyScope;
  private long scope;
  private volatile boolean wasRefused;

  /** {@code reply} is the native library's {@code [scope, attempt, reason]}. */
  Attempt(Connection connection, long call, List<Object> reply) {
    this.connection = connection;
    this.call = call;
    bodyScope = (Long) reply.get(0);
    scope = bodyScope;
    number = ((Long) reply.get(1)).intValue();
    reason = (String) reply.get(2);
  }

  /** Makes a request in the innermost scope. */
  <T> T ask(Type result, String verb, Object... arguments) {
    List<Class<?>> written = new ArrayList<>();
    T reply = send(written, result, verb, arguments);
    // This follows the request, because an insert reads the value that it replaces.
    if (UnknownFields.objectionTo(written) instanceof String why) {
      ask(Object.class, "would_drop", why);
    }
    return reply;
  }

  /** Makes a request whose result comes with the commit. */
  <T> Later<T> later(Type item, String verb, Object... arguments) {
    long key = ask(Long.class, verb, arguments);
    slots.put(key, new AtomicReference<>());
    return new Later<>(key, slots.get(key), item, verb.equals("claim_later"));
  }

  private <T> T send(List<Class<?>> written, Type result, String verb, Object[] arguments) {
    refuseOtherThreads();
    Object[] request = new Object[3 + arguments.length];
    request[0] = verb;
    request[1] = call;
    request[2] = scope;
    System.arraycopy(arguments, 0, request, 3, arguments.length);
    long token = connection.newToken();
    try {
      return connection.askNoting(written, call, token, result, request);
    } catch (TesselException e) {
      giveBack(token);
      throw e;
    }
  }

  /** Undoes a request that has failed, if it removed a value which then could not be decoded. */
  private void giveBack(long token) {
    try {
      connection.ask(call, connection.newToken(), Object.class, "give_back", call, scope, token);
    } catch (TesselException | Retry e) {
      // The attempt cannot commit, and the request's own error says more.
    }
  }

  /**
   * Has a new handle keep its first value until this attempt ends, for {@link Handle#as} to check.
   */
  void awaitType(Handle handle, Object first) {
    handle.first = first;
    untyped.add(handle);
  }

  /** Returns the next attempt, or null if this one's result stands. */
  List<Object> end(String outcome) {
    untyped.forEach(it -> it.first = null);
    untyped.clear();
    if (owner.isInterrupted()) {
      connection.cancel(call);
    }
    List<Object> next = ask(List.class, "end", outcome);
    if (next != null && next.get(3) instanceof List<?> results) {
      Result.listOf(results).forEach(it -> slots.get(it.number).set(it));
      return null;
    }
    return next;
  }

  /**
   * Runs {@code body} as a branch, and {@code otherwise} if that is undone by the rule that {@code
   * undo} gives. Both functions get what the body threw, or null.
   */
  <T, X extends Exception> T branch(
      Tx tx,
      Body<? extends T, ? extends X> body,
      Function<Throwable, String> undo,
      Function<Throwable, Body<? extends T, ? extends X>> otherwise)
      throws X {
    long outer = scope;
    int kept = actions.size();
    scope = ask(Long.class, "branch");
    T result;
    try {
      result = body.run(tx);
    } catch (Throwable failure) {
      if (!leave("failed", undo.apply(failure), outer, kept)) {
        throw failure;
      }
      return otherwise.apply(failure).run(tx);
    }
    return leave("returned", undo.apply(null), outer, kept)
        ? otherwise.apply(null).run(tx)
        : result;
  }

  /** Whether another thread has tried to use it. */
  boolean wasRefused() {
    return wasRefused;
  }

  void afterCommit(Runnable action) {
    ask(Object.class, "admit");
    actions.add(action);
  }

  /**
   * Runs the after-commit actions. A failure is only logged, because an exception would tell the
   * caller that nothing was applied.
   */
  void runActions() {
    for (Runnable action : actions) {
      try {
        action.run();
      } catch (Throwable e) {
        report(e);
      }
    }
  }

  private static void report(Throwable failure) {
    try {
      String message = "an action failed after its transaction committed";
      System.getLogger("tessel").log(System.Logger.Level.ERROR, message, failure);
    } catch (Throwable unprintable) {
      // The failure's own code, or the logger's, has thrown. The call must succeed even so.
    }
  }

  /** Fails the attempt as well as the operation, whose exception a {@code Future} may swallow. */
  private void refuseOtherThreads() {
    if (Thread.currentThread() != owner) {
      wasRefused = true;
      String why = "a tx may be used only by the thread that runs its body";
      connection.ask(call, connection.newToken(), Object.class, "refuse", call, bodyScope, why);
    }
  }

  /** Returns whether the branch was undone. */
  private boolean leave(String outcome, String undo, long outer, int keptActions) {
    try {
      boolean isUndone = ask(Boolean.class, "leave", outcome, undo);
      if (isUndone) {
        actions.subList(keptActions, actions.size()).clear();
      }
      return isUndone;
    } finally {
      scope = outer;
    }
  }
}
