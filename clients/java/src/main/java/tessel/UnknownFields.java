package tessel;

import java.util.Collection;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Once this process has read a class of record with a loss, it writes no record of that class. A
 * loss is a stored field that the record lacks, or a float that it rounds. See docs/values.md.
 */
final class UnknownFields {
  /** Stands in for the record of a {@code float} that is in none. */
  static final Class<?> LOOSE_FLOATS = Float.class;

  private static final String SKIPPED =
      "this process has read a %s without its stored field \"%s\", so a write of that class could"
          + " drop it; add the component `@Field(Field.UNKNOWN) Map<String, Object> unknown` to it";
  private static final String ROUNDED =
      "this process has rounded the stored %s to read it as %s, so a write of that class could"
          + " change it; declare it as a double";

  /** Why each class may not be written. It holds null until there is a loss. */
  private static final ClassValue<AtomicReference<String>> OBJECTIONS =
      new ClassValue<>() {
        @Override
        protected AtomicReference<String> computeValue(Class<?> type) {
          return new AtomicReference<>();
        }
      };

  /** A stored field that was skipped, or else was {@code rounded} from that number. */
  record Loss(Class<?> owner, String field, Double rounded) {
    /** Call this once the program is to get the value. */
    void remember() {
      OBJECTIONS
          .get(owner)
          .updateAndGet(
              it -> it != null ? it : describe() + ", or call tx.dropUnknownFields() first");
    }

    private String describe() {
      if (rounded == null) {
        return SKIPPED.formatted(owner.getSimpleName(), field);
      }
      return ROUNDED.formatted(
          rounded,
          owner == LOOSE_FLOATS
              ? "a float outside any record"
              : "the field \"%s\" of a %s".formatted(field, owner.getSimpleName()));
    }
  }

  private UnknownFields() {}

  /** Why records of these classes may not be written, or null if they may. */
  static String objectionTo(Collection<Class<?>> written) {
    for (Class<?> type : written) {
      if (OBJECTIONS.get(type).get() instanceof String why) {
        return why;
      }
    }
    return null;
  }
}
