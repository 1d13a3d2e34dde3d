# A field that was declared a number sorted as text in a later index

**Who found it.** An outside test of ordered maps.

**How it showed.** A map was made with `numbers=["price"]` and no index on it. An index that `alter` added gave 10 and 100 before 9.5.

**The cause.** A layout kept only the number fields that some index had. So dropping an index and adding it again also lost the declaration.
Rust also never looked for decimals in the records' type, as the other typed clients do.

**The fix.** A layout keeps every declaration. Only `--text` ends one, as the field gets its only index. (A type's decimals were kept in the same way, [which was wrong](former-decimal-sorted-as-a-number.md).) Rust declares an indexed `Decimal` or `BigDecimal` by itself.

**What it cost.** A layout has a few more names. An `alter` by a client of 0.5 still drops those that no index has.

**The tests** are `a_field_stays_a_number_until_it_is_declared_text`, and a case of `altering.yaml` in all five languages.
