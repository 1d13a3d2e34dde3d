# The first language writes each value. The second reads it and writes it back, and the first reads
# it again.

- case: every type of value survives a round trip
  steps:
    - tx:
        - name.register
        - ~/v
        - - new.var
          - nothing: null
            truths: [list, true, false]
            small: [list, 0, 1, -1, -33, 127, 128, 255, 256, -129, 65535, 65536, -32769]
            large: [list, 2147483648, -2147483649, 4294967296, 9007199254740991, 9007199254740993]
            limits: [list, 9223372036854775807, -9223372036854775808, 18446744073709551615]
            floats: [list, 0.5, -1.25e-300, 0.1]
            strings: [list, "", "größe ✓ 𝄞", "nul\0", [text, 40], [text, 300], [text, 70000]]
            bytes: [list, !!binary "", !!binary "AP+A"]
            empty: [list, [list], {}]
            keys: { 1: one, "1": text, false: "no", !key [1, a]: pair, !!binary "AQ==": bytes }
            __proto__: { nested: [list, [list, { deep: 1 }]] }
    - by: second
      tx: [do, [let, v, [name.lookup, ~/v]], [var.write, $v, [list, [var.read, $v]]], [item, [var.read, $v], 0]]
      gives: &everything
        nothing: null
        truths: [true, false]
        small: [0, 1, -1, -33, 127, 128, 255, 256, -129, 65535, 65536, -32769]
        large: [2147483648, -2147483649, 4294967296, 9007199254740991, 9007199254740993]
        limits: [9223372036854775807, -9223372036854775808, 18446744073709551615]
        floats: [0.5, -1.25e-300, 0.1]
        strings: ["", "größe ✓ 𝄞", "nul\0", [text, 40], [text, 300], [text, 70000]]
        bytes: [!!binary "", !!binary "AP+A"]
        empty: [[], {}]
        keys: { 1: one, "1": text, false: "no", !key [1, a]: pair, !!binary "AQ==": bytes }
        __proto__: { nested: [[{ deep: 1 }]] }
    - { tx: [var.read, [name.lookup, ~/v]], gives: [*everything] }

- case: handles of every kind work from inside a value
  steps:
    - tx:
        - name.register
        - ~/all
        - [new.var, [let, all, [list, [new.var, 1], [new.counter, 2], [new.bag], [new.bounded_queue, 4], [new.array, 2, 5], [new.counters, 2, 6], [new.map], [new.mvar, 8], [new.chan], [new.sem, 10]]]]
    - tx: [do, [bag.put, [item, $all, 2], 3], [map.insert, [item, $all, 6], k, 7], [chan.write, [item, $all, 8], 9]]
    - { tx: [let, all, [var.read, [name.lookup, ~/all]]], by: second }
    - by: second
      tx:
        - list
        - [var.read, [item, $all, 0]]
        - [counter.get, [item, $all, 1]]
        - [bag.take, [item, $all, 2]]
        - [capacity, [item, $all, 3]]
        - [var.read, [at, [item, $all, 4], 1]]
        - [counter.get, [at, [item, $all, 5], 1]]
        - [map.wait_for, [item, $all, 6], k]
        - [mvar.take, [item, $all, 7]]
        - [chan.read, [item, $all, 8]]
        - [sem.available, [item, $all, 9]]
      gives: [1, 2, 3, 4, 5, 6, 7, 8, 9, 10]
    - { tx: [var.write, [item, $all, 0], { back: $all }], by: second }
    - { tx: [var.read, [item, $all, 0]], gives: { back: $all } }

- case: the languages agree on which keys are the same
  steps:
    - tx: [do, [name.register, ~/m, [let, m, [new.map]]], [name.register, ~/h, [let, h, [new.counter, 0]]]]
    - tx:
        - do
        - [map.insert, $m, 1, 1]
        - [map.insert, $m, 4294967296, 2]
        - [map.insert, $m, -200, 3]
        - [map.insert, $m, 0.5, 4]
        - [map.insert, $m, "é", 5]
        - [map.insert, $m, [list, a, 300], 6]
        - [map.insert, $m, $h, 7]
        - [map.insert, $m, true, 8]
        - [map.insert, $m, { aisle: 1, z: 2, bay: 3 }, 10]
        - [map.insert, $m, !!binary "AQ==", 9]
    - { tx: [let, m, [name.lookup, ~/m]], by: second }
    - by: second
      tx:
        - list
        - [map.get, $m, 1]
        - [map.get, $m, 4294967296]
        - [map.get, $m, -200]
        - [map.get, $m, 0.5]
        - [map.get, $m, "é"]
        - [map.get, $m, [list, a, 300]]
        - [map.get, $m, [name.lookup, ~/h]]
        - [map.get, $m, true]
        - [map.get, $m, !!binary "AQ=="]
        - [map.get, $m, { z: 2, bay: 3, aisle: 1 }]
      gives: [[1], [2], [3], [4], [5], [6], [7], [8], [9], [10]]

- case: a number is one key, whatever its type
  steps:
    - tx: [name.register, ~/m, [let, m, [new.map]]]
    - tx: [do, [map.insert, $m, [list, [float, "-0"], 5], 1], [map.insert, $m, [float, "2"], 2], [map.insert, $m, 1152921504606846976, 3], [map.insert, $m, [float, "NaN"], 4]]
    - { tx: [let, m, [name.lookup, ~/m]], by: second }
    - by: second
      tx: [list, [map.get, $m, [list, 0, 5]], [map.get, $m, 2], [map.get, $m, [float, "1152921504606846976"]], [map.get, $m, [float, "NaN"]], [map.get, $m, 2.5]]
      gives: [[1], [2], [3], [4], []]

- case: a set is one key, in any order
  except: { go: it has no sets, typescript: it refuses a Set }
  steps:
    - tx: [do, [name.register, ~/m, [let, m, [new.map]]], [map.insert, $m, [set, 2, 10, -1], 1], [map.insert, $m, { stops: [set, aa, b] }, 2]]
    - { tx: [let, m, [name.lookup, ~/m]], by: second }
    - by: second
      tx: [list, [map.get, $m, [set, -1, 10, 2]], [map.get, $m, { stops: [set, b, aa] }], [map.get, $m, [list, 2, 10, -1]]]
      gives: [[1], [2], [1]]

- case: an instant is one key, in any zone, and is listed in UTC
  except: { typescript: it refuses a Date }
  steps:
    - tx: [do, [name.register, ~/m, [let, m, [new.map]]], [map.insert, $m, [instant, "2032-03-01T00:30:00.500+01:00"], 1]]
    - { tx: [let, m, [name.lookup, ~/m]], by: second }
    - by: second
      tx: [list, [map.get, $m, [instant, "2032-02-29T23:30:00.500+00:00"]], [map.get, $m, "2032-02-29T23:30:00.500Z"], [map.entries, $m]]
      gives: [[1], [1], [["2032-02-29T23:30:00.500Z", 1]]]

- case: a decimal is one key, with any trailing zeros
  except: { typescript: it has no decimals }
  steps:
    - tx: [do, [name.register, ~/m, [let, m, [new.map]]], [map.insert, $m, [decimal, "19.90"], 1], [map.insert, $m, [decimal, "1E+3"], 2]]
    - { tx: [let, m, [name.lookup, ~/m]], by: second }
    - by: second
      tx: [list, [map.get, $m, [decimal, "19.900"]], [map.get, $m, [decimal, "1000.0"]], [map.get, $m, "19.9"], [map.get, $m, "19.90"]]
      gives: [[1], [2], [1], []]

- case: an export is imported in another language
  steps:
    - tx: [let, x, [new.var, shared]]
    - do: [let, text, [export, $x, 60]]
    - copy: text
    - { do: [let, x, [import, $text]], by: second }
    - { tx: [var.read, $x], gives: shared, by: second }
    - { do: [import, "export:nonsense"], fails: NotFound }

- case: a value may be nearly 1 MiB, and no more
  steps:
    - tx: [let, x, [new.var, [text, 1000000]]]
    - { tx: [list, [var.read, $x], [var.read, $x]], gives: [[text, 1000000], [text, 1000000]] }
    - { tx: [var.write, $x, [text, 1100000]], fails: TooLarge }
    - { tx: [repeat, 9, [new.var, [text, 1000000]]], fails: TooLarge }
