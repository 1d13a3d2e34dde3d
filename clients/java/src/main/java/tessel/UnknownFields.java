package tessel;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The stored fields that an attempt has read a record without, and so must not write it without.
 */
final class UnknownFields {
  /** The name of one such field, for each class of record. */
  final Map<Class<?>, Object> skipped = new HashMap<>();

  /** The classes of the records that the latest request stores. */
  final Set<Class<?>> written = new HashSet<>();

  boolean mayDrop;

  /** Why the latest request must not be applied, or null. */
  String objection() {
    for (Class<?> type : written) {
      if (!mayDrop && skipped.containsKey(type)) {
        return ("this would drop the stored field \"%s\", which a %s does not have; keep it in a"
                + " @Field(Field.UNKNOWN) Map<String, Object>, or call tx.dropUnknownFields() first")
            .formatted(skipped.get(type), type.getSimpleName());
      }
    }
    return null;
  }
}
