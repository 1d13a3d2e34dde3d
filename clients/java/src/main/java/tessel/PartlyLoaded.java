package tessel;

import java.util.List;

/**
 * Says how far a {@link Tessel#load} got. It is thrown in place of a {@link TesselException}, which
 * is then its cause. Any other exception that ends a load has it as suppressed.
 */
public final class PartlyLoaded extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long loaded;
  private final String[] inDoubt;

  PartlyLoaded(long loaded, Throwable cause, String... inDoubt) {
    super("the load has stored its first " + loaded + " entries, and maybe more", cause);
    this.loaded = loaded;
    this.inDoubt = inDoubt;
  }

  /** The commits that were on their way. Once each has been resolved, nothing more is stored. */
  public List<String> inDoubt() {
    return List.of(inDoubt);
  }

  /** How many of the first entries are on disk. */
  public long loaded() {
    return loaded;
  }
}
