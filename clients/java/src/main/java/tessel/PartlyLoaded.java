package tessel;

/**
 * Says how far a {@link Tessel#load} got. It is thrown in place of a {@link TesselException}, which
 * is then its cause. Any other exception that ends a load has it as suppressed.
 */
public final class PartlyLoaded extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long loaded;

  PartlyLoaded(long loaded, TesselException cause) {
    super("the load has stored its first " + loaded + " entries, and maybe more", cause);
    this.loaded = loaded;
  }

  /** How many of the first entries are on disk. */
  public long loaded() {
    return loaded;
  }
}
