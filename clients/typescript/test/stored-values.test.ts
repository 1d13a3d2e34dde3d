// Each value of the table that all languages share is read, copied and written in each way. The result
// must have the very bytes that were stored, but for the change. These need a node at $TESSEL_ADDRESS.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { type Handle, Tessel, type Tx, UndecodableError } from "../src/index.js";
import { Reader, Writer } from "../src/msgpack.js";
import { decoding } from "../src/native.js";

const tessel = await Tessel.connect();
after(() => tessel.close());

const table = readFileSync(
  new URL("../../../conformance/stored_values.tsv", import.meta.url),
  "utf8",
)
  .split("\n")
  .filter((line) => line && !line.startsWith("#"))
  .map((line) => line.split("\t") as [name: string, hex: string]);
table.push(
  ["a map with a negative zero as a key", "81cb800000000000000001"],
  ["a whole float under a list as a key", "819101cb4000000000000000"],
);

/** MessagePack that is stored as it is, and so tells the client nothing of its floats. */
class Raw {
  constructor(readonly hex: string) {}
}
const { value: writeValue } = Writer.prototype;
Writer.prototype.value = function (value, ...rest) {
  if (value instanceof Raw) this.length += this.bytes.write(value.hex, this.length, "hex");
  else writeValue.call(this, value, ...rest);
};

/** What `read` would give, as the bytes of its reply. It must make one request, which gives a bare value. */
async function hexOf(read: (tx: Tx) => Promise<unknown>): Promise<string> {
  let hex = "";
  const { value } = Reader.prototype;
  Reader.prototype.value = function (this: any) {
    const start = this.offset;
    const found = value.call(this) as any;
    if (found?.count !== undefined && "part" in found)
      hex = this.bytes.toString("hex", start, this.offset);
    return found;
  };
  await tessel.atomically(read).finally(() => (Reader.prototype.value = value));
  return hex;
}

const inRecord = (count: number, part: string) => `82a5636f756e740${count}a470617274${part}`;

/** Items with another whole float, 77.0, and with none. */
const OTHERS = [new Raw(inRecord(1, "cb4053400000000000")), new Raw(inRecord(1, "c0"))];

/** A copy that shares no array, object or `Map` with the original. */
const changed = (record: any) => ({ ...structuredClone(record), count: 2 });

async function all<T>(items: AsyncIterable<T>): Promise<T[]> {
  const found = [];
  for await (const it of items) found.push(it);
  return found;
}

async function fromFeed(handle: Handle, write: (tx: Tx) => unknown): Promise<unknown> {
  const feed = await tessel.feed(null, [handle]);
  await tessel.atomically(write);
  const [transaction] = await feed.next();
  await feed.close();
  const { value, old } = transaction!.changes[0]!;
  return value ?? old;
}

/** Each stores `raw`, reads it, writes it with the count 2, and gives a body that reads the result. */
const WAYS: Record<string, (raw: any) => Promise<(tx: Tx) => Promise<unknown>>> = {
  async modify(raw) {
    const cell = await tessel.atomically((tx) => tx.var(raw));
    await tessel.atomically((tx) => cell.modify(tx, changed));
    return (tx) => cell.read(tx);
  },
  async "a copied variable, in two calls"(raw) {
    const cell = await tessel.atomically((tx) => tx.copied([], raw));
    const read = await tessel.atomically((tx) => cell.read(tx));
    await tessel.atomically((tx) => cell.write(tx, changed(read)));
    return (tx) => cell.read(tx);
  },
  async "a deferred take, and a push elsewhere"(raw) {
    const [from, to] = await tessel.atomically((tx) => [tx.bag<any>(), tx.queue()] as const);
    await tessel.atomically((tx) => from.put(tx, raw));
    const item = (await tessel.atomically((tx) => tx.takeLater([from]))).get();
    await tessel.atomically((tx) => to.push(tx, Object.assign(item, { count: 2 })));
    return (tx) => to.pop(tx);
  },
  async "a take, and a timer"(raw) {
    const bag = await tessel.atomically((tx) => tx.bag());
    await tessel.atomically((tx) => bag.put(tx, raw));
    await tessel.atomically(async (tx) => tx.timer().arm(tx, bag, changed(await bag.take(tx)), 0));
    return (tx) => bag.take(tx);
  },
  async "a claim, and a submit"(raw) {
    const jobs = await tessel.atomically((tx) => tx.workQueue(1));
    await tessel.atomically((tx) => jobs.put(tx, raw));
    await tessel.atomically(async (tx) => {
      await jobs.submit(tx, changed((await jobs.claim(tx, 3_600_000)).job), { id: "new" });
    });
    return (tx) => jobs.job(tx, "new");
  },
  async "a pop that is not the last"(raw) {
    const queue = await tessel.atomically((tx) => tx.queue<any>());
    for (const it of [raw, ...OTHERS]) await tessel.atomically((tx) => queue.push(tx, it));
    await tessel.atomically(async (tx) => {
      const first = await queue.pop(tx);
      for (const _ of OTHERS) await queue.pop(tx);
      await queue.push(tx, changed(first));
    });
    return (tx) => queue.pop(tx);
  },
  async "a claim that is not the last"(raw) {
    const jobs = await tessel.atomically((tx) => tx.workQueue(1));
    for (const it of [raw, ...OTHERS]) await tessel.atomically((tx) => jobs.put(tx, it));
    await tessel.atomically(async (tx) => {
      const { job } = await jobs.claim(tx, 3_600_000);
      for (const _ of OTHERS) await jobs.claim(tx, 3_600_000);
      await jobs.submit(tx, changed(job), { id: "new" });
    });
    return (tx) => jobs.job(tx, "new");
  },
  async "a page of jobs"(raw) {
    const jobs = await tessel.atomically((tx) => tx.workQueue(1));
    for (const it of [raw, ...OTHERS]) await tessel.atomically((tx) => jobs.put(tx, it));
    await tessel.atomically(async (tx) => {
      const [first] = (await jobs.page(tx, "ready")).jobs;
      await jobs.submit(tx, changed(first!.job), { id: "new" });
    });
    return (tx) => jobs.job(tx, "new");
  },
  async "a key whose fields are in another order"(raw) {
    const map = await tessel.atomically((tx) => tx.map<object, any>());
    const key = { zone: "a", bin: { shelf: 2n, row: 1 } };
    await tessel.atomically((tx) => map.insert(tx, key, raw));
    await tessel.atomically(async (tx) => {
      const [entry] = await map.entries(tx);
      await map.insert(tx, key, changed(entry![1]));
    });
    return (tx) => map.get(tx, key);
  },
  async "a key whose time has another spelling"(raw) {
    const map = await tessel.atomically((tx) => tx.orderedMap<string, any>({}));
    const key = "2031-02-03T11:04:05Z";
    await tessel.atomically((tx) => map.insert(tx, key, raw));
    await tessel.atomically(async (tx) => {
      await map.insert(tx, new Date(key).toISOString(), changed(await map.get(tx, key)));
    });
    return (tx) => map.get(tx, key);
  },
  async "a range of only one field, between a read and its write"(raw) {
    const map = await tessel.atomically((tx) => tx.orderedMap<number, any>({}));
    await tessel.atomically((tx) => map.insert(tx, 1, raw));
    await tessel.atomically(async (tx) => {
      const read = await map.get(tx, 1);
      await map.only("count").range(tx);
      await map.field(tx, 1, "count");
      await map.insert(tx, 1, changed(read));
    });
    return (tx) => map.get(tx, 1);
  },
  async "one field"(raw) {
    const map = await tessel.atomically((tx) => tx.recordMap<number, any>(["count"]));
    await tessel.atomically((tx) => map.insert(tx, 1, raw));
    const [part] = await tessel.atomically((tx) => map.fieldMany(tx, [1], "part"));
    await tessel.atomically((tx) => map.insertMany(tx, [[1, changed({ count: 1, part })]]));
    return (tx) => map.get(tx, 1);
  },
  async "a scan, and a load"(raw) {
    const map = await tessel.atomically((tx) => tx.map<string, any>());
    await tessel.atomically((tx) => map.insert(tx, "tea", raw));
    const entries = await tessel.snapshot((s) => all(s.scan(map)));
    await tessel.load(
      map,
      entries.map(([key, value]) => [key, changed(value)]),
    );
    return (tx) => map.get(tx, "tea");
  },
  async "a scan of an array"(raw) {
    const array = await tessel.atomically((tx) => tx.array(2, raw));
    const [, last] = await tessel.snapshot((s) => all(s.scan(array)));
    await tessel.atomically((tx) => array.at(1).write(tx, changed(last![1])));
    return (tx) => array.at(1).read(tx);
  },
  async "a scan of a spread array"(raw) {
    const array = await tessel.atomically((tx) => tx.spreadArray(null, 1, raw));
    const [only] = await tessel.snapshot((s) => all(s.scan(array)));
    await tessel.atomically(async (tx) => (await array.at(tx, 0)).write(tx, changed(only![1])));
    return async (tx) => (await array.at(tx, 0)).read(tx);
  },
  async "the feed"(raw) {
    const map = await tessel.atomically((tx) => tx.map<number, any>());
    const value = await fromFeed(map, (tx) => map.insert(tx, 1, raw));
    await tessel.atomically((tx) => map.insert(tx, 1, changed(value)));
    return (tx) => map.get(tx, 1);
  },
};

for (const [way, rewrite] of Object.entries(WAYS)) {
  test(`a rewrite keeps all that was stored: ${way}`, async () => {
    for (const [name, hex] of table) {
      const rewritten = rewrite(new Raw(inRecord(1, hex)));
      if (name === "a map with keys that some languages take for equal") {
        await assert.rejects(
          rewritten,
          (it: any) => it instanceof UndecodableError || it.code === "WrongType",
        );
      } else {
        const widened = name === "a float of 32 bits" ? "cb3fb99999a0000000" : hex;
        assert.equal(await hexOf(await rewritten), inRecord(2, widened), name);
      }
    }
  });
}

test("whatever the decoder throws loses no item", async (t) => {
  const items = await tessel.atomically((tx) => tx.queue());
  await tessel.atomically((tx) => items.push(tx, tx.counter()));
  const failing = () => t.mock.method(decoding, "handle", () => assert.fail("planted"));
  let mock = failing();
  await tessel.atomically((tx) => assert.rejects(items.pop(tx), { code: "WrongType" }));
  mock.mock.restore();
  assert.equal(await tessel.atomically((tx) => items.size(tx)), 1);
  const later = await tessel.atomically((tx) => tx.takeLater([items]));
  mock = failing();
  assert.throws(() => later.get(), UndecodableError);
});
