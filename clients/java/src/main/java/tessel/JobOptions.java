package tessel;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** How a job is to be queued. Start from {@link #NONE}: each method returns a changed copy. */
public final class JobOptions {
  /** The options of a job that has none. */
  public static final JobOptions NONE = new JobOptions(Map.of());

  final Map<String, Object> argument;

  private JobOptions(Map<String, Object> argument) {
    this.argument = argument;
  }

  /**
   * While a job with this id is in the queue, submitting another does nothing. It has at most 256
   * bytes, and may not begin with {@code #}.
   */
  public JobOptions id(String id) {
    return with("id", id);
  }

  /** For how long the id stays taken once its job has been finished or cancelled. */
  public JobOptions remember(Duration duration) {
    return with("remember", Tessel.seconds(duration));
  }

  /** Jobs with a higher priority are claimed first. The default is zero. */
  public JobOptions priority(int priority) {
    return with("priority", priority);
  }

  /** The job's group, such as a customer or an aisle. */
  public JobOptions group(String group) {
    return with("group", group);
  }

  /**
   * The job is claimed only while fewer than this many of its group are out. The default is one.
   */
  public JobOptions limit(int limit) {
    return with("limit", limit);
  }

  /** The job is not claimed before this. */
  public JobOptions due(Due due) {
    return with("due", due.argument);
  }

  private JobOptions with(String name, Object value) {
    Map<String, Object> changed = new HashMap<>(argument);
    changed.put(name, Objects.requireNonNull(value, name));
    return new JobOptions(changed);
  }
}
