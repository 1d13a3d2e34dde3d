package tessel;

/**
 * Says how far a {@link Tessel#load} got. The exception that ended the load has it as suppressed.
 */
public final class PartlyLoaded extends Exception {
  private static final long serialVersionUID = 1;

  private final long loaded;

  PartlyLoaded(long loaded) {
    super(
        "the load has stored its first " + loaded + " entries, and maybe more", null, false, false);
    this.loaded = loaded;
  }

  /** How many of the first entries are on disk. */
  public long loaded() {
    return loaded;
  }
}
