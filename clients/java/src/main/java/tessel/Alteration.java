package tessel;

import static tessel.TesselException.Kind.MISUSE;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Some changes to a {@link TOrderedMap}, which {@link Tessel#alter} makes together. */
public final class Alteration {
  private final Map<String, List<String>> indexes;
  private final Map<String, List<String>> lists;
  private final Map<String, Object> settings;

  /** No changes so far. */
  public Alteration() {
    this(Map.of(), Map.of(), Map.of());
  }

  private Alteration(
      Map<String, List<String>> indexes,
      Map<String, List<String>> lists,
      Map<String, Object> settings) {
    this.indexes = indexes;
    this.lists = lists;
    this.settings = settings;
  }

  /**
   * Adds an index, unless the map has just that one. To give an index other fields, drop it too.
   */
  public Alteration addIndex(String name, String... fields) {
    if (indexes.containsKey(name)) {
      throw new TesselException(MISUSE, "the index `" + name + "` needs a name of its own");
    }
    return new Alteration(with(indexes, name, List.of(fields)), lists, settings);
  }

  /** Drops an index, and frees its memory. */
  public Alteration dropIndex(String name) {
    return listing("drop_indexes", name);
  }

  /** Builds an index anew from the records. The old one answers until then. */
  public Alteration rebuildIndex(String name) {
    return listing("rebuild_indexes", name);
  }

  /** See {@link Schema#number}. Any index that has sorted the field as text is rebuilt. */
  public Alteration number(String field) {
    return listing("numbers", field);
  }

  /** Makes a field a counter. Every record must have it, as an integer that is not negative. */
  public Alteration counter(String field) {
    return listing("counters", field);
  }

  /** Gives the map a part on every host. */
  public Alteration spread() {
    return setting("spread", true);
  }

  /** Gives the map a part on each of these hosts. */
  public Alteration spreadOver(List<Integer> hosts) {
    return setting("hosts", List.copyOf(hosts));
  }

  /** See {@link Schema#partitionBy}. */
  public Alteration partitionBy(int items) {
    return setting("partition_by", items);
  }

  /** Says that no indexed value of 16 bytes is an integer of Rust's. */
  public Alteration bytes() {
    return setting("bytes", true);
  }

  /** Finishes the alteration that is under way, if one is. It takes no changes of its own. */
  public Alteration resume() {
    return setting("resume", true);
  }

  /** Calls off the alteration that is under way, if one is. It takes no changes of its own. */
  public Alteration cancel() {
    return setting("cancel", true);
  }

  Map<String, Object> options() {
    Map<String, Object> options = with(settings, "add_indexes", indexes);
    options.putAll(lists);
    return options;
  }

  private Alteration listing(String option, String name) {
    List<String> names = new ArrayList<>(lists.getOrDefault(option, List.of()));
    names.add(name);
    return new Alteration(indexes, with(lists, option, names), settings);
  }

  private Alteration setting(String option, Object value) {
    return new Alteration(indexes, lists, with(settings, option, value));
  }

  private static <T> Map<String, T> with(Map<String, T> map, String key, T value) {
    Map<String, T> more = new LinkedHashMap<>(map);
    more.put(key, value);
    return more;
  }
}
