package tessel;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;

/**
 * A generic type that is kept at run time: {@code new TypeOf<TBag<Job>>() {}}.
 *
 * @param <T> the type
 */
public abstract class TypeOf<T> {
  final Type type;

  /** Records the type that the subclass gives for {@code T}. */
  protected TypeOf() {
    type = Decoder.argument(getClass().getGenericSuperclass(), 0);
  }

  /** The type {@code raw<arguments>}, for the decoder's own use. */
  static Type generic(Class<?> raw, Type... arguments) {
    return new Generic(raw, arguments, null);
  }

  private record Generic(Type getRawType, Type[] getActualTypeArguments, Type getOwnerType)
      implements ParameterizedType {}
}
