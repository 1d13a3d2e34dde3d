package tessel;

import java.lang.StackWalker.StackFrame;

/** The names by which {@code tessel top} knows the calls that a program has not named. */
final class CallNames extends ClassValue<String> {
  private static final CallNames NAMES = new CallNames();

  private CallNames() {}

  /** The name of the calls whose bodies have this class. */
  static String of(Class<?> body) {
    return NAMES.get(body);
  }

  /** A lambda's class does not say where it was written, so the stack is looked at, once. */
  @Override
  protected String computeValue(Class<?> body) {
    if (!body.isHidden() && !body.isAnonymousClass()) {
      return withoutPackage(body.getName());
    }
    Class<?> host = body.getNestHost();
    return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(frames -> frames.filter(it -> isIn(it, host)).findFirst())
        .map(it -> withoutPackage(it.getClassName()) + "." + methodOf(it))
        .orElse(withoutPackage(host.getName()));
  }

  private static boolean isIn(StackFrame frame, Class<?> host) {
    return frame.getDeclaringClass().getNestHost() == host
        && !(host == Tessel.class && frame.getMethodName().matches("atomically|run"));
  }

  /** The compiler turns a lambda in the method {@code m} into {@code lambda$m$0}. */
  private static String methodOf(StackFrame frame) {
    return frame.getMethodName().replaceFirst("^lambda\\$(.*)\\$\\w+$", "$1");
  }

  private static String withoutPackage(String name) {
    return name.substring(name.lastIndexOf('.') + 1);
  }
}
