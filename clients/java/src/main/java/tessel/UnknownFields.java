package tessel;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Once this process has read a class of record with a loss, it writes no record of that class. A
 * loss is whatever was stored and does not survive decoding and encoding again. See docs/values.md.
 *
 * <p>A {@code float}, or a value that has a {@link Codec}, counts as a record of its own class if
 * it is in no other.
 */
final class UnknownFields {
  /** The most that the native library says of one class's loss, in bytes. */
  private static final int ROOM_FOR_A_LOSS = 1024;

  /** Why each class may not be written. It holds null until there is a loss. */
  private static final ClassValue<AtomicReference<String>> OBJECTIONS =
      new ClassValue<>() {
        @Override
        protected AtomicReference<String> computeValue(Class<?> type) {
          return new AtomicReference<>();
        }
      };

  /** What a write of a class could do to a value that it has read, such as to drop a field. */
  record Loss(Class<?> owner, String change) {
    /** Call this once the program is to get the value. */
    void remember() {
      OBJECTIONS.get(owner).compareAndSet(null, describe());
    }

    private String describe() {
      String remedy =
          owner.isRecord()
                  && change.startsWith("drop the stored field")
                  && !RecordShape.of(owner).names().contains(Field.UNKNOWN)
              ? "add the component `@Field(Field.UNKNOWN) Map<String, Object> unknown` to it"
              : "use a type that keeps the value, such as a double for a float or an OffsetDateTime for an Instant";
      return ("this process has read a %s%s with a loss, so a write of that class could %s; %s, or call tx.dropUnknownFields() first")
          .formatted(
              owner.getSimpleName(), owner.isRecord() ? "" : " outside any record", change, remedy);
    }
  }

  private UnknownFields() {}

  /** Every other class reads a value exactly, or not at all. */
  static boolean mayLose(Class<?> type) {
    return type.isRecord() || type == float.class || type == Float.class || Codec.of(type) != null;
  }

  /**
   * What {@code value}, which {@link #mayLose}, lacks of the bytes that it was decoded from. If it
   * cannot be encoded, any of the {@code records} in it may have a loss.
   */
  static List<Loss> lossesOf(byte[] stored, Object value, List<Class<?>> records) {
    Encoder.Rewrite again;
    try {
      again = Encoder.Rewrite.of(value);
    } catch (RuntimeException e) {
      String change = "lose a value that could not be encoded again (" + e.getMessage() + ")";
      return records.stream()
          .filter(it -> it.getNestHost() != Codec.class)
          .map(it -> new Loss(it, change))
          .toList();
    }
    if (Arrays.equals(stored, again.bytes())
        || again.classes().stream().allMatch(it -> OBJECTIONS.get(it).get() != null)) {
      return List.of();
    }
    int room = (2 + again.classes().size()) * ROOM_FOR_A_LOSS;
    List<List<?>> found =
        Native.askProcess(room, List.class, "losses", stored, again.bytes(), again.records());
    List<Loss> losses = new ArrayList<>();
    for (List<?> it : found) {
      losses.add(new Loss(again.classes().get(((Long) it.get(0)).intValue()), (String) it.get(2)));
    }
    return losses;
  }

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
