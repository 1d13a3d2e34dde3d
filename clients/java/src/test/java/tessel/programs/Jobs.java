package tessel.programs;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import tessel.Due;
import tessel.JobCounts;
import tessel.JobInfo;
import tessel.JobOptions;
import tessel.JobState;
import tessel.TWorkQueue;
import tessel.Tx;

/** The {@link Driver}'s functions for the jobs of work queues. */
final class Jobs {
  private Jobs() {}

  static Object call(Tx tx, String name, TWorkQueue<Object> queue, Object[] args) {
    return switch (name) {
      case "work-queue.submit" ->
          queue.submit(tx, args[1], options((Map<?, ?>) args[2])).orElse(null);
      case "work-queue.job" -> queue.job(tx, (String) args[1]).map(Jobs::plain).orElse(null);
      case "work-queue.set_priority" -> queue.setPriority(tx, (String) args[1], whole(args[2]));
      case "work-queue.counts" -> {
        JobCounts it = queue.counts(tx);
        yield List.of(it.ready(), it.delayed(), it.leased(), it.dead());
      }
      default -> {
        JobState state = JobState.valueOf(((String) args[1]).toUpperCase(Locale.ROOT));
        TWorkQueue.Page<Object> page = queue.page(tx, state, (String) args[2], whole(args[3]));
        yield Arrays.asList(page.jobs().stream().map(Jobs::plain).toList(), page.next());
      }
    };
  }

  private static JobOptions options(Map<?, ?> given) {
    JobOptions options = JobOptions.NONE;
    for (Map.Entry<?, ?> entry : given.entrySet()) {
      Object value = entry.getValue();
      options =
          switch ((String) entry.getKey()) {
            case "id" -> options.id((String) value);
            case "group" -> options.group((String) value);
            case "priority" -> options.priority(whole(value));
            case "limit" -> options.limit(whole(value));
            case "remember" -> options.remember(Driver.seconds(value));
            default -> options.due(Due.after(Driver.seconds(value)));
          };
    }
    return options;
  }

  private static int whole(Object number) {
    return ((Number) number).intValue();
  }

  private static Object plain(JobInfo<Object> it) {
    return Arrays.asList(
        it.id(),
        it.state().name().toLowerCase(Locale.ROOT),
        it.isDecoded() ? it.job() : null,
        it.priority(),
        it.group().orElse(null),
        it.tries(),
        it.due().isPresent(),
        it.reason().orElse(null));
  }
}
