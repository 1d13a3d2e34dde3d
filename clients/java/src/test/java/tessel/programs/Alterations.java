package tessel.programs;

import java.util.List;
import java.util.Map;
import tessel.Alteration;

/** Makes an alteration from the options of the ABI, for the {@link Driver}. */
@SuppressWarnings("unchecked")
final class Alterations {
  private Alterations() {}

  static Alteration of(Map<String, Object> options) {
    Alteration all = new Alteration();
    for (var option : options.entrySet()) {
      if (option.getValue() instanceof Map<?, ?> indexes) {
        for (var index : ((Map<String, List<String>>) indexes).entrySet()) {
          all = all.addIndex(index.getKey(), index.getValue().toArray(String[]::new));
        }
      } else if (option.getKey().equals("hosts")) {
        all =
            all.spreadOver(
                ((List<Number>) option.getValue()).stream().map(Number::intValue).toList());
      } else {
        for (Object given :
            option.getValue() instanceof List<?> it ? it : List.of(option.getValue())) {
          all = with(all, option.getKey(), given);
        }
      }
    }
    return all;
  }

  private static Alteration with(Alteration all, String option, Object given) {
    return switch (option) {
      case "drop_indexes" -> all.dropIndex((String) given);
      case "rebuild_indexes" -> all.rebuildIndex((String) given);
      case "numbers" -> all.number((String) given);
      case "counters" -> all.counter((String) given);
      case "spread" -> all.spread();
      case "partition_by" -> all.partitionBy(((Number) given).intValue());
      case "bytes" -> all.bytes();
      case "resume" -> all.resume();
      case "cancel" -> all.cancel();
      default -> throw new IllegalArgumentException("an alteration has no " + option);
    };
  }
}
