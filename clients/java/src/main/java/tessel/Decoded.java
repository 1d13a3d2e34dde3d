package tessel;

import java.util.function.Supplier;

/** A job that has been decoded, or else why it could not be. */
record Decoded<T>(T value, TesselException failure) {
  static <T> Decoded<T> by(Supplier<T> decode) {
    try {
      return new Decoded<>(decode.get(), null);
    } catch (TesselException e) {
      return new Decoded<>(null, e);
    }
  }

  T get() {
    if (failure != null) {
      throw new UndecodableException(failure);
    }
    return value;
  }
}
