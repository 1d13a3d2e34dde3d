package tessel;

import static org.junit.jupiter.api.Assertions.assertFalse;

import java.lang.ref.WeakReference;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import org.junit.jupiter.api.Test;

/** Tests when handles keep their variables. These need a node at $TESSEL_ADDRESS. */
class HandlesTest {
  /**
   * {@code TVar<Long>}. It can collect garbage when {@code as} looks at it, before the new hold.
   */
  private static final class Collecting implements ParameterizedType {
    WeakReference<Handle> watched;
    boolean wasCollected;

    @Override
    public Type getRawType() {
      if (watched != null) {
        System.gc();
        wasCollected |= watched.refersTo(null);
        watched = null;
      }
      return TVar.class;
    }

    @Override
    public Type[] getActualTypeArguments() {
      return new Type[] {Long.class};
    }

    @Override
    public Type getOwnerType() {
      return null;
    }
  }

  @Test
  void aHandleLastsUntilTheOneThatIsMadeFromItHoldsItsVariable() throws Exception {
    TypeOf<TVar<Long>> type = new TypeOf<>() {};
    Collecting collecting = new Collecting();
    var field = TypeOf.class.getDeclaredField("type");
    field.setAccessible(true);
    field.set(type, collecting);
    try (Tessel tessel = Tessel.connect()) {
      Handle[] only = {tessel.atomically(tx -> tx.var(0L))};
      // Only compiled code lets go of an object while one of its methods is running.
      for (int i = 1; i <= 5000; i++) {
        collecting.watched = i % 250 == 0 ? new WeakReference<>(only[0]) : null;
        only[0] = take(only).as(type);
      }
    }
    assertFalse(collecting.wasCollected);
  }

  private static Handle take(Handle[] only) {
    Handle handle = only[0];
    only[0] = null;
    return handle;
  }
}
