package tessel;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Stores a record's component under another name, such as one that Python or Rust uses. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Field {
  /**
   * The name for a {@code Map<String, Object>} that keeps the stored fields that its record lacks.
   */
  String UNKNOWN = "*";

  /** The stored name. */
  String value();
}
