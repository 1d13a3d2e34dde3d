package tessel;

import static tessel.TesselException.Kind.MISUSE;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The indexes and the counter fields of a {@link TOrderedMap}, which never change. A field is named
 * as it is stored.
 */
public record Schema(Map<String, List<String>> indexes, List<String> counters) {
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
    return new Schema(more, counters);
  }

  /** The same with one more counter field. No index may have it. */
  public Schema counter(String field) {
    return new Schema(indexes, Stream.concat(counters.stream(), Stream.of(field)).toList());
  }
}
