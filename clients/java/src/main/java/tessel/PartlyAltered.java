package tessel;

import java.util.List;

/**
 * Says that {@link Tessel#alter} has failed, and that the alteration may be under way. It is thrown
 * in place of a {@link TesselException}, which is then its cause.
 */
public final class PartlyAltered extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String[] inDoubt;

  PartlyAltered(Throwable cause, String... inDoubt) {
    super("the alteration may be under way, so repeat, resume or cancel it", cause);
    this.inDoubt = inDoubt;
  }

  /** The commits that were on their way. Resolve each before you cancel the alteration. */
  public List<String> inDoubt() {
    return List.of(inDoubt);
  }
}
