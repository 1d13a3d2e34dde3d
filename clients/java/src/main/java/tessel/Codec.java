package tessel;

import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE_TIME;
import static java.time.format.DateTimeFormatter.ISO_LOCAL_TIME;
import static java.time.format.DateTimeFormatter.ISO_OFFSET_DATE_TIME;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Stores a class that MessagePack lacks, in the form that docs/values.md gives for it. */
record Codec<T, S>(Class<T> type, Class<S> stored, Function<T, S> encode, Function<S, T> decode) {
  private record Span(long secs, int nanos) {}

  private static final Map<Class<?>, Codec<?, ?>> STANDARD =
      Stream.of(
              text(Instant.class, Instant::toString, Instant::parse),
              text(OffsetDateTime.class, ISO_OFFSET_DATE_TIME::format, OffsetDateTime::parse),
              text(LocalDateTime.class, ISO_LOCAL_DATE_TIME::format, LocalDateTime::parse),
              text(LocalDate.class, LocalDate::toString, LocalDate::parse),
              text(LocalTime.class, ISO_LOCAL_TIME::format, LocalTime::parse),
              text(BigDecimal.class, BigDecimal::toString, BigDecimal::new),
              new Codec<>(UUID.class, byte[].class, Codec::bytesOf, Codec::uuidOf),
              new Codec<>(
                  Duration.class,
                  Span.class,
                  duration -> new Span(duration.getSeconds(), duration.getNano()),
                  span -> Duration.ofSeconds(span.secs, span.nanos)))
          .collect(Collectors.toUnmodifiableMap(Codec::type, codec -> codec));

  /** The codec of this class, or null. */
  static Codec<?, ?> of(Class<?> type) {
    return STANDARD.get(type);
  }

  Object toStored(Object value) {
    return encode.apply(type.cast(value));
  }

  Object fromStored(Object value) {
    try {
      return decode.apply(stored.cast(value));
    } catch (RuntimeException e) {
      throw (TesselException) Decoder.mismatch("%.40s".formatted(value), type).initCause(e);
    }
  }

  private static <T> Codec<T, String> text(
      Class<T> type, Function<T, String> format, Function<String, T> parse) {
    return new Codec<>(type, String.class, format, parse);
  }

  private static byte[] bytesOf(UUID id) {
    ByteBuffer bytes = ByteBuffer.allocate(16);
    return bytes.putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits()).array();
  }

  private static UUID uuidOf(byte[] bytes) {
    if (bytes.length != 16) {
      throw new IllegalArgumentException("a UUID has 16 bytes");
    }
    ByteBuffer halves = ByteBuffer.wrap(bytes);
    return new UUID(halves.getLong(), halves.getLong());
  }
}
