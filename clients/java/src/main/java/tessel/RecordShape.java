package tessel;

import static tessel.TesselException.Kind.BAD_VALUE;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** How one class of record is taken apart and made. It is stored as a map from names to values. */
record RecordShape(
    List<String> names, List<Method> accessors, Constructor<?> constructor, boolean isGeneric) {
  private static final ClassValue<RecordShape> SHAPES =
      new ClassValue<>() {
        @Override
        protected RecordShape computeValue(Class<?> type) {
          List<RecordComponent> parts = Arrays.asList(type.getRecordComponents());
          List<Method> accessors = parts.stream().map(RecordComponent::getAccessor).toList();
          accessors.forEach(Method::trySetAccessible);
          try {
            Class<?>[] types =
                parts.stream().map(RecordComponent::getType).toArray(Class<?>[]::new);
            Constructor<?> constructor = type.getDeclaredConstructor(types);
            constructor.trySetAccessible();
            List<String> names = parts.stream().map(RecordShape::storedName).toList();
            if (Set.copyOf(names).size() < names.size()) {
              throw new TesselException(
                  BAD_VALUE, "a " + type.getSimpleName() + " stores two components under one name");
            }
            return new RecordShape(
                names, accessors, constructor, type.getTypeParameters().length > 0);
          } catch (NoSuchMethodException e) {
            throw new AssertionError("every record has a canonical constructor", e);
          }
        }
      };

  static RecordShape of(Class<?> type) {
    return SHAPES.get(type);
  }

  private static String storedName(RecordComponent component) {
    Field renamed = component.getAnnotation(Field.class);
    return renamed == null ? component.getName() : renamed.value();
  }
}
