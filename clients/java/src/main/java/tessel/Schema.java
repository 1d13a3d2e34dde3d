package tessel;

import static tessel.TesselException.Kind.MISUSE;

import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The indexes and the counter fields of a new {@link TOrderedMap}. A field is named as it is
 * stored.
 */
public record Schema(
    Map<String, List<String>> indexes,
    List<String> counters,
    List<String> numbers,
    int prefixLength) {
  /** For a map that is not {@linkplain #partitionBy partitioned}. */
  public Schema(Map<String, List<String>> indexes, List<String> counters, List<String> numbers) {
    this(indexes, counters, numbers, 0);
  }

  /** With no field that is declared a {@link #number}. */
  public Schema(Map<String, List<String>> indexes, List<String> counters) {
    this(indexes, counters, List.of());
  }

  /** No indexes and no counter fields. The map's values may then be of any type. */
  public Schema() {
    this(Map.of(), List.of());
  }

  /** The same with one more index, which sorts the records by these fields. */
  public Schema index(String name, String... fields) {
    Map<String, List<String>> more = new LinkedHashMap<>(indexes);
    if (more.put(name, List.of(fields)) != null) {
      throw new TesselException(MISUSE, "the index `" + name + "` needs a name of its own");
    }
    return new Schema(more, counters, numbers, prefixLength);
  }

  /** The same with one more counter field. No index may have it. */
  public Schema counter(String field) {
    return new Schema(
        indexes,
        Stream.concat(counters.stream(), Stream.of(field)).toList(),
        numbers,
        prefixLength);
  }

  /**
   * The same, but its indexes sort this field as a number. A decimal needs that, unless it is a
   * {@code BigDecimal} component of the map's class of record.
   */
  public Schema number(String field) {
    return new Schema(
        indexes,
        counters,
        Stream.concat(numbers.stream(), Stream.of(field)).toList(),
        prefixLength);
  }

  /**
   * The same, but the first {@code items} of each key choose its host in a spread map. A range of
   * keys that share those items involves only that host. Every key must be a list of that many or
   * more.
   */
  public Schema partitionBy(int items) {
    return new Schema(indexes, counters, numbers, items);
  }

  static List<String> decimalsIn(Class<?> values) {
    List<String> all = new ArrayList<>();
    if (values.isRecord()) {
      RecordShape shape = RecordShape.of(values);
      for (int i = 0; i < shape.names().size(); i++) {
        Type type = shape.accessors().get(i).getGenericReturnType();
        if ((Decoder.raw(type) == Optional.class ? Decoder.argument(type, 0) : type)
            == BigDecimal.class) {
          all.add(shape.names().get(i));
        }
      }
    }
    return all;
  }

  /** The stored names of the fields of a class, or null unless it is stored by its fields. */
  static List<String> namesIn(Class<?> values) {
    if (!values.isRecord() || Codec.of(values) != null) {
      return null;
    }
    return RecordShape.of(values).names().stream().filter(it -> !it.equals(Field.UNKNOWN)).toList();
  }
}
