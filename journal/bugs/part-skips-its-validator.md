# A part of a pydantic model skips the validator that undoes its serializer

**How it showed.** A model's field held a dataclass. Its serializer stored `{"size": 400}` for a size of 4, and its
validator divided by 100 when it was given a dict. The model was read with a size of 400, and no error. If the serializer
renames a field that has a default, the default was read. A `Decimal` that was stored in cents was read as 100 times as much.

**Cause.** Python makes a model's parts first, since pydantic knows neither codecs, handles nor how enums are stored. It
passes on the stored form only if that fails. Here it succeeds, so the validator gets an instance and leaves it alone.

**Fix.** `_serializers.py` lists the fields that the program's own serializers store. Such a field is read as before and
then stored again. If that differs from what is stored, pydantic is given the stored form instead, and the closer reading
is kept. A gained field, the order of a set and the rounding of a float do not count against a reading. If the stored form
comes closer but still does not fit, reading fails with `WrongType`. It also fails if a validator has put a stored form,
such as an enum's name, into a dataclass, which checks nothing.

To pass on the stored form for every such field would have lost the enums, handles and unions in it.

**Cost.** Reading runs the serializers. A recursive model with both a `model_serializer` and a `model_validator` is stored
again at every level: a tree of six levels took 200 ms to read and not 85, and a chain of 100 took 1.9 s and not 0.12.
Models without serializers do none of this. A value that was stored before its field had a serializer and a validator may
be refused, or be read as that validator converts it.

**What the first fix broke.** It refused any field with a validator that was not stored the same again, unless both
readings agreed. Pydantic cannot read an enum's name, so for a part with an enum there was only one reading. Such a part was
refused if its serializer added a nonce or the time, if another program had written `Z` for `+00:00`, or if it was older than
its serializer. That refusal is gone. The fix also left a field with `SkipValidation` as a dict, and used up an `Iterable`.

**What the second fix broke.** To spare an `Iterable`, it tested no field of a model that declared one, even as `None`. So a
price beside it was misread again. It still used up an iterator that a nested model held, or that a validator made. Now only
a field that holds an iterator is left untested, or all of them if the whole model has a serializer.

**The third fix.** About 4,000 combinations of a serializer, a container and a model were written and read, under pydantic 2.11.0
and 2.14.3. Pydantic alone gave each of them back. Under 2.14.3, 550 were misread and 591 could not be read. Now none is
misread, 154 cannot be read, and 117 are refused as they are written, where 46 were. Each that was read rightly still is.

- Pydantic cannot take a stored form that has an enum's name, so a dataclass with a price in cents and an enum was read
  with 100 times the price. There is now a third form, in which records are still dicts, and only what pydantic cannot read is
  revived (`_opened`). Pydantic may then choose another member of a union, so a reading with other classes must fit exactly.
- If the first reading was invalid, as 150 is for a price of at most 100, no other form was tried. Now both are.
- A dataclass does not check its types, so an integer that was stored as text was read as text, and was stored the same
  again. A part that is not of its declared type now counts against a reading (`_mistyped`). The same test refuses a
  pydantic dataclass in which 2.11 lets an extra replace a field that has an alias.
- A strict model took no stored form. Serializers were overlooked in a named tuple, and so were those of `Base64Bytes` and
  `Json`, whose values were encoded once more by each write.
- No form helps if a serializer stores one member of an enum as the name of another. But the writer has the true value. So a
  typed write reads the model back. It is refused if pydantic alone gives a field back and Tessel does not, unless the
  serializer adds a nonce. A serializer that nothing undoes is therefore no obstacle.

**What the third fix broke.** It read back every model with a serializer, even one that only stores a date as text. So a write ran
the model's validators and `model_post_init`, and an order of 200 items took 25 ms to write and not 9. Now it takes 15.
The repair read a model back only if a field with a serializer still had an enum or a codec's class in it once it was serialized
(`_is_mixed`). In 3,510 more combinations, that refused the same writes. Later fixes also read back some models with
[unions](serializer-changes-the-member.md) or [`use_enum_values`](enum-value-read-as-a-name.md).

Reading every model back had also hidden a misreading. If one field's validator edited its input, as with `pop`, each later form
of the model was given what was left, and failed. So a price in cents beside that field was read as 100 times as much. Each form
now gets its own copy of the lists and dicts (`test_so_does_a_part_beside_one_whose_validator_edits_its_input`).
That copy at first stopped at a tuple or an `OrderedDict`, and a pydantic dataclass was given none. With one, a pydantic dataclass that
holds 2,000 rows as `Any` takes 4 ms longer to read. A dataclass is not copied, so a field is revived anew if a reading has edited it.
NaN, which equals nothing, was at first taken for such an edit. The work then grew exponentially with a model's depth, and a tree of 63
models took 10 s to read and not 75 ms (`test_nan_is_not_taken_for_an_edit_that_needs_a_field_to_be_read_again`).

The third fix also counted the value that `use_enum_values` puts in an enum's place as mistyped. So a `dict[Color, Cents]` in such
a model was written and then refused when read, if the value of each color was its name. Those values are now allowed for
(`test_an_enum_that_is_kept_as_its_value_may_stand_beside_a_serializer`). Such a value also hid its enum from `_is_mixed`. So a
model with that setting is now read back if a field with a serializer is declared with any enum or record.

To read back, it ignored a list that came back in another order, as a set may. But so does a list of two members that are stored as each
other's names. Now any difference counts there (`test_crossed_members_are_not_taken_for_a_set_in_another_order`).

**Cost of that.** To check and encode a small model that is read back takes about 190 µs and not 105, and runs its validators.
A chain of 50 models that each serialize themselves took 160 ms to write and not 8, and 100 ms to read and not 53. With a nonce in
each, it took 320 ms and not 10, and 290 ms and not 87. A dataclass's field that is stored with a nonce cannot be confirmed. It is
refused when read, where it used to be left in its stored form.

**What is open.** The last of those values is still misread if it was written with no type, or by another program, or with a nonce
in the same field. Only the writer could tell it from a harmless difference, and a writer with no type does not know what the
reader will ask for. To refuse every such difference on reading was the first fix, which refused correct programs.

A dataclass that has a serialized field beside a strict one, such as a strict `date`, is refused when read. That loses nothing.
A fix was tried: when no other form was valid, pydantic was given records as dicts with their dates and such revived. Of 594
dataclasses with a strict field, that gave back 18 which had been refused, but misread 18 others which had been refused. A revived
date skips a validator that expects text. So the fix was dropped.

That trial showed two misreadings that occur without it. If a serializer drops a time zone
and the validator restores it only in text, the revived time has no zone. It is stored the same again, so nothing counts against it.
And once a dataclass's `Path` cannot be revived, its later fields are not looked at, so pydantic reads a `date | str` as text.

A fix for each was built and dropped. To prefer the stored form whenever it fits as well restored the zone. But it made reads of such
dataclasses up to twice as slow, and changed a value that had been read rightly, by running a validator that it had never passed
through. To look at every field refused the union. But it also refused one with `union_mode="left_to_right"`, which is read rightly
now, so that values already stored would be lost to their program. A typed write of that union
[is now refused](serializer-changes-the-member.md) if it would be misread.

A `model_serializer` is tested only for fields that have a validator or hold a dataclass. That is harmless, since nothing
would convert the stored form of any other field.

**Tests.** `python/tests/test_pydantic_serializers.py`. Those for what is open are expected to fail.
`test_an_extra_does_not_replace_a_field_of_a_dataclass` fails without its fix only under pydantic 2.11.

**Since then,** [one rule](../python-values.md) has ended the cases that this entry calls open.
