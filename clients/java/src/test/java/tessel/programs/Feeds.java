package tessel.programs;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tessel.Change;
import tessel.Feed;
import tessel.Handle;
import tessel.Tessel;
import tessel.Tx;

/** The driver's expressions about feeds. */
final class Feeds {
  private static final Map<Object, Feed> SLOTS = new ConcurrentHashMap<>();

  private Feeds() {}

  static Object call(Tessel tessel, Tx tx, String name, Object[] args) {
    Feed feed = SLOTS.get(args[0]);
    switch (name) {
      case "feed.read" -> {
        return read(feed, (Long) args[1]);
      }
      case "feed.position" -> {
        return feed.position();
      }
      case "feed.open" ->
          SLOTS.put(
              args[0], tessel.feed((String) args[1], ((List<?>) args[2]).toArray(Handle[]::new)));
      case "feed.save" -> feed.save((String) args[1]);
      case "feed.save_in" -> feed.saveIn(tx, (String) args[1]);
      case "feed.seek" -> feed.seek((String) args[1]);
      case "feed.close" -> feed.close();
      default -> tessel.dropFeed((String) args[0]);
    }
    return null;
  }

  private static List<Object> read(Feed feed, long count) {
    List<Object> all = new ArrayList<>();
    while (all.size() < count) {
      feed.next().forEach(it -> all.add(it.changes().stream().map(Feeds::plain).toList()));
    }
    return all;
  }

  private static List<Object> plain(Change it) {
    Class<Object> any = Object.class;
    return Arrays.asList(it.op(), it.key(any), it.field().orElse(null), it.value(any), it.old(any));
  }
}
