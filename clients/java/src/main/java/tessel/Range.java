package tessel;

import java.util.HashMap;
import java.util.Map;

/**
 * Some of a {@link TOrderedMap}'s entries, in some order. Each method returns a new range, in which
 * its argument replaces any that the same method was given before.
 *
 * <p>A bound is a key. In an index it is a value of the first field, or a list of the first few,
 * and only those fields are compared.
 */
public final class Range {
  private final Map<String, Object> options;

  private Range(Map<String, Object> options) {
    this.options = options;
  }

  /** Every entry, in the order of the keys. */
  public static Range all() {
    return new Range(Map.of());
  }

  /**
   * Every entry, in the order of an index. Entries that tie there are in the order of their keys.
   */
  public static Range by(String index) {
    return all().with("index", index);
  }

  /** Leaves out all that is less than {@code least}. */
  public Range start(Object least) {
    return with("start", least);
  }

  /** Leaves out {@code key}, and all that is less. */
  public Range after(Object key) {
    return with("after", key);
  }

  /** Leaves out {@code key}, and all that is greater. */
  public Range before(Object key) {
    return with("before", key);
  }

  /** Leaves out all that is greater than {@code greatest}. */
  public Range through(Object greatest) {
    return with("through", greatest);
  }

  /** Keeps only what equals {@code value}. */
  public Range equal(Object value) {
    return with("equal", value);
  }

  /**
   * Keeps only the strings or bytes that begin with {@code start}, or the lists that begin with its
   * items.
   */
  public Range prefix(Object start) {
    return with("prefix", start);
  }

  /** Goes through the same entries from the other end. */
  public Range reverse() {
    return with("reverse", !Boolean.TRUE.equals(options.get("reverse")));
  }

  /** Stops after {@code most} entries. */
  public Range limit(long most) {
    return with("limit", most);
  }

  /** Goes on from where a page of this range ended. */
  public Range resume(byte[] bookmark) {
    return with("resume", bookmark);
  }

  Encoder.Key options() {
    return new Encoder.Key(options);
  }

  Range with(String name, Object value) {
    Map<String, Object> changed = new HashMap<>(options);
    changed.put(name, value);
    return new Range(changed);
  }
}
