package tessel;

import static tessel.TesselException.Kind.BAD_VALUE;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A key's class is not stored. So if two cases of a sealed interface are stored alike, a write
 * under one would replace the other's entry.
 */
final class SealedKeys {
  /**
   * The cases of each type that are stored as another is. A case is a record's class or a constant.
   */
  private static final ClassValue<Map<Object, List<Object>>> ALIKE =
      new ClassValue<>() {
        @Override
        protected Map<Object, List<Object>> computeValue(Class<?> type) {
          Map<Object, List<Object>> alike = new HashMap<>();
          casesOf(type)
              .distinct()
              .collect(Collectors.groupingBy(SealedKeys::formOf))
              .values()
              .stream()
              .filter(cases -> cases.size() > 1)
              .forEach(cases -> cases.forEach(it -> alike.put(it, cases)));
          return alike;
        }
      };

  private SealedKeys() {}

  /** Fails if another case of the declared type could be the same key. */
  static void check(Object key, Class<?> declared) {
    if (ALIKE.get(declared).get(key instanceof Enum ? key : key.getClass())
        instanceof List<?> cases) {
      throw new TesselException(
          BAD_VALUE,
          "the cases %s of a %s are stored alike, so one key would replace another's entry; give their components different names"
              .formatted(cases, declared.getSimpleName()));
    }
  }

  private static Stream<Object> casesOf(Class<?> type) {
    if (type.isEnum()) {
      return Arrays.stream((Object[]) type.getEnumConstants());
    }
    if (type.isSealed()) {
      return Arrays.stream(type.getPermittedSubclasses()).flatMap(SealedKeys::casesOf);
    }
    return type.isRecord() ? Stream.of(type) : Stream.empty();
  }

  /** A constant's name, or the name and class of each component. All numbers are one class. */
  private static Object formOf(Object it) {
    if (it instanceof Enum<?> constant) {
      return constant.name();
    }
    RecordShape shape = RecordShape.of((Class<?>) it);
    Map<String, Class<?>> form = new HashMap<>();
    for (int i = 0; i < shape.names().size(); i++) {
      Class<?> part = Decoder.boxed(shape.accessors().get(i).getReturnType());
      form.put(shape.names().get(i), Number.class.isAssignableFrom(part) ? Number.class : part);
    }
    form.remove(Field.UNKNOWN);
    return form;
  }
}
