package tessel.programs;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import tessel.Handle;
import tessel.TMap;
import tessel.Tx;
import tessel.TypeOf;

/** The expression {@code relist}, which lists a map by a type of key, and looks each key up. */
final class Relist {
  record Bin(Optional<String> site, long aisle) {}

  private Relist() {}

  static List<Object> of(Tx tx, Handle map, String keys, String route) {
    return switch (keys) {
      case "text" -> by(tx, map.as(new TypeOf<TMap<String, Long>>() {}), route);
      case "float" -> by(tx, map.as(new TypeOf<TMap<Float, Long>>() {}), route);
      case "instant" -> by(tx, map.as(new TypeOf<TMap<Instant, Long>>() {}), route);
      case "uuid" -> by(tx, map.as(new TypeOf<TMap<UUID, Long>>() {}), route);
      default -> by(tx, map.as(new TypeOf<TMap<Bin, Long>>() {}), route);
    };
  }

  private static <K> List<Object> by(Tx tx, TMap<K, Long> map, String route) {
    Iterable<Map.Entry<K, Long>> entries =
        switch (route) {
          case "entries" -> map.entries(tx);
          case "page" -> map.page(tx, null).entries();
          default -> tx.scan(map);
        };
    List<Object> pairs = new ArrayList<>();
    entries.forEach(it -> pairs.add(List.of(it.getValue(), map.get(tx, it.getKey()).orElse(-1L))));
    return pairs;
  }
}
