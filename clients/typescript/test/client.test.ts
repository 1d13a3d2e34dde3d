// These test what is particular to TypeScript. clients/conformance tests what every language
// shares. They need a node at $TESSEL_ADDRESS.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { stat } from "node:fs/promises";
import { after, test } from "node:test";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { Feed } from "../src/feed.js";
import { type Body, InDoubtError, Tessel, type Tx, UndecodableError } from "../src/index.js";
import { itemOf, Later } from "../src/later.js";
import { Over } from "../src/msgpack.js";

const tessel = await Tessel.connect();
after(() => tessel.close());
const [source, target] = await tessel.atomically((tx) => [tx.counter(9), tx.counter()] as const);

async function appliesNothing(body: Body<unknown>, code = "Misuse", signal?: AbortSignal) {
  await assert.rejects(tessel.atomically(body, { signal }), { code });
  assert.deepEqual(await tessel.atomically((tx) => tx.readMany([source, target])), [9, 0]);
}

test("a generator may refill one row, and its failure says how far the load got", async () => {
  function* refilled(): Generator<[number, number[]]> {
    for (const row: [number] = [0]; row[0] < 100; row[0]++) yield [row[0], row];
    throw new Error("no more");
  }
  const rows = await tessel.atomically((tx) => tx.map<number, number[]>());
  await assert.rejects(tessel.load(rows, refilled()), { message: "no more", loaded: 64 });
  const stored = await tessel.atomically((tx) => rows.entries(tx));
  assert.equal(stored.filter(([key, row]) => key === row[0]).length, 64);
});

test("a helper that is not awaited applies nothing, wherever it has got to", async () => {
  for (const take of ["take", "deduct"] as const) {
    const helper = async (tx: Tx) => {
      await source[take](tx);
      target.add(tx);
    };
    await appliesNothing((tx) => void helper(tx));
    await appliesNothing(async (tx) => void helper(tx));
    await appliesNothing((tx) => void tx.orElse(helper, helper));
    await appliesNothing((tx) => tx.orElse((tx) => void helper(tx), helper));
  }
});

test("a helper that is not awaited applies nothing, though it first waits for a timer", async () => {
  for (const pause of [() => sleep(20), () => setImmediate()]) {
    const helper = async (tx: Tx) => (await pause(), source.take(tx));
    await appliesNothing((tx) => (helper(tx), target.add(tx)));
  }
});

test("a body that leaves work with no tx commits, even if that work changes what it read", async () => {
  const [count, started] = [await tessel.atomically((tx) => tx.var(0)), [] as Promise<unknown>[]];
  const increase = () => tessel.atomically((tx) => count.modify(tx, (it) => it + 1));
  let isPolling = true;
  const poll = async () => {
    while (isPolling) await Promise.all([sleep(5), stat(".")]);
  };
  await tessel.atomically(async (tx) => {
    await count.modify(tx, (it) => it + 100);
    started.push(poll(), tx.attempt === 1 ? sleep(1).then(increase) : poll());
  });
  isPolling = false;
  await Promise.all(started);
  assert.equal(await tessel.atomically((tx) => count.read(tx)), 101);
});

test("a body does not wait for its own time limit, nor for any timer if it can be aborted", async () => {
  // The attempt ends before the event loop's next turn, so this needs no clock.
  const hasEndedAtOnce = async (milliseconds: number, options?: { signal: AbortSignal }) => {
    let late!: Promise<unknown>;
    const body = (tx: Tx) => {
      setTimeout(() => {}, milliseconds);
      late = setImmediate(0, { ref: false }).then(() => source.get(tx));
      late.catch(() => {});
    };
    await tessel.atomically(body, options); // The late read would fail an attempt that had waited.
    await assert.rejects(late, { code: "Misuse" });
  };
  // Node does not stay alive for an unreferenced immediate, and the body's timer may fire first.
  const alive = setInterval(() => {}, 10);
  try {
    await hasEndedAtOnce(100);
    await hasEndedAtOnce(20, { signal: new AbortController().signal });
  } finally {
    clearInterval(alive);
  }
});

test("a body that leaves a file request commits under fake timers", () => {
  const fake = `(await import("node:test")).mock.timers.enable();
    (await import("node:module")).syncBuiltinESMExports();`;
  const load = `const { Tessel } = await import("${new URL("../src/index.js", import.meta.url)}");`;
  const call = `const [tessel, { stat }] = [await Tessel.connect(), await import("node:fs/promises")];
    console.log(await tessel.atomically(() => (stat("."), "committed")));`;
  assert.equal(run(fake + load + call, "--no-warnings"), "committed\n");
  assert.equal(run(load + fake + call, "--no-warnings"), "committed\n");
});

test("an operation whose result is ignored applies nothing, even if it has finished", async () => {
  await appliesNothing(async (tx) => {
    source.take(tx);
    await source.get(tx);
  });
});

test("an operation whose result is ignored fails the call, even if it has retried", async () => {
  await appliesNothing(async (tx) => {
    await target.get(tx); // So the take retries at once.
    target.take(tx);
  });
});

test("a body that swallows a retry still retries, though it leaves operations behind", async () => {
  const swallow = async (tx: Tx) => {
    const [take, get] = [target.take(tx), source.get(tx)];
    await take.then(() => get).catch(() => {});
  };
  assert.equal(await tessel.atomically((tx) => tx.orElse(swallow, () => "waits")), "waits");
  await assert.rejects(tessel.atomically(swallow, { timeout: 200 }), { code: "Timeout" });
});

test("a branch runs alone, and with its own tx", async () => {
  await appliesNothing((outer) => outer.orElse(() => target.add(outer)).catch(() => {}));
  const branch = (tx: Tx) => tx.orElse((tx) => source.take(tx));
  await appliesNothing((tx) => Promise.allSettled([branch(tx), branch(tx)]));
});

test("one operation that retries ends the others beside it", async () => {
  const both = (tx: Tx) => Promise.all([source.take(tx), (async () => tx.retry())()]);
  assert.equal(await tessel.atomically((tx) => tx.orElse(both, (tx) => source.get(tx))), 9);
});

test("an abort during the body applies nothing, and keeps its reason", async () => {
  const controller = new AbortController();
  const body = (tx: Tx) => (target.add(tx), controller.abort("why"));
  await appliesNothing(body, "Cancelled", controller.signal);
  await assert.rejects(tessel.atomically(body, controller), { code: "Cancelled", cause: "why" });
});

test("a program without types gets errors for its mistakes", async () => {
  const untyped = (value: unknown) => value as any;
  await appliesNothing((tx) => tx.check(untyped(source.get(tx))));
  await appliesNothing(() => target.add(untyped(undefined)));
  await appliesNothing((tx) => target.add(tx, 1.5));
  await appliesNothing((tx) => target.add(tx, untyped("9".repeat(100_000))));
  for (const value of [new Date(), new Set(), Promise.resolve(), 2n ** 64n, "\ud800", Symbol()]) {
    await appliesNothing((tx) => tx.var(value), "BadValue");
  }
  await appliesNothing((tx) => tx.counter(2n ** 53n).get(tx), "Overflow");
});

test("a copy that would lose a handle's reference is refused", async () => {
  const shelf = { label: "A1", stock: source };
  assert.throws(() => structuredClone(shelf), { name: "DataCloneError" });
  assert.throws(() => JSON.stringify(shelf), { code: "BadValue" });
  await appliesNothing((tx) => tx.var({ ...source }), "BadValue");
});

test("a job that cannot be decoded is claimed, and blocks no other", async () => {
  const jobs = await tessel.atomically((tx) => tx.workQueue<unknown>(1));
  const equalKeys = new Map<unknown, number>([
    [1, 1],
    [new Over(1, 1), 2],
  ]);
  await tessel.atomically((tx) => (jobs.put(tx, equalKeys), jobs.put(tx, 7)));
  const bad = await tessel.atomically((tx) => jobs.claim(tx, 3_600_000));
  assert.throws(() => bad.job, { name: "UndecodableError" });
  assert.equal((await tessel.atomically((tx) => jobs.claim(tx, 3_600_000))).job, 7);
});

test("modify sees a write that is made while it waits, and runs its change once", async () => {
  const seen: number[] = [];
  const result = await tessel.atomically(async (tx) => {
    const variable = tx.var(0);
    const modifying = variable.modify(tx, (value) => (seen.push(value), value + 1));
    variable.write(tx, 10);
    await modifying;
    return variable.read(tx);
  });
  assert.deepEqual([result, seen], [11, [10]]);
});

test("an addition does not come between the read and the write of a modify", async () => {
  // A client with this many calls hands its operations to the library's thread.
  const gate = await tessel.atomically((tx) => tx.counter());
  const parked = Array.from({ length: 20 }, () => tessel.atomically((tx) => gate.take(tx)));
  const sold = await tessel.atomically((tx) => tx.var(0));
  const slowly = (count: number) => {
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2);
    return count + 1;
  };
  for (let round = 0; round < 100; round++) {
    await tessel.atomically((tx) =>
      Promise.all([sold.read(tx).then(() => sold.addLater(tx, 1)), sold.modify(tx, slowly)]),
    );
  }
  await Promise.all([...parked, tessel.atomically((tx) => gate.add(tx, parked.length))]);
  assert.equal(await tessel.atomically((tx) => sold.read(tx)), 200);
});

test("an iterator that was made outside a body gives each attempt all its items", async () => {
  const wanted = new Map(Object.entries({ bolts: 1, nuts: 2 }));
  const [entries, keys] = [wanted.entries(), wanted.keys()];
  const [map, contested] = await tessel.atomically(
    (tx) => [tx.map<string, number>(), tx.var(0)] as const,
  );
  const result = await tessel.atomically(async (tx) => {
    const seen = [await map.insertMany(tx, entries), await map.getMany(tx, keys), tx.attempt];
    await contested.addLater(tx, 1);
    await contested.read(tx); // A read of a deferred sum has the body run again.
    return seen;
  });
  assert.deepEqual(result, [2, [1, 2], 2]);
});

test("modify gives its change the value, however large that is", async () => {
  for (const length of [5_000, 100_000, 1_000_000]) {
    const order = { notes: "x".repeat(length), stock: source, isPaid: false };
    const variable = await tessel.atomically((tx) => tx.var(order));
    await tessel.atomically((tx) => variable.modify(tx, (it) => ({ ...it, isPaid: true })));
    const { notes, stock, isPaid } = await tessel.atomically((tx) => variable.read(tx));
    assert.deepEqual([notes?.length, source.equals(stock), isPaid], [length, true, true]);
  }
});

/** Runs a module in a process of its own, and returns what it printed. */
function run(program: string, ...options: string[]): string {
  const words = [...options, "--input-type=module", "-e", program];
  return execFileSync(process.execPath, words, { stdio: "pipe" }).toString();
}

const library = new URL("../src/index.js", import.meta.url);
const connecting = `const t = await (await import("${library}")).Tessel.connect();`;

test("a helper that is stopped before it is awaited does not end the process", () => {
  const program = `${connecting}
    const [empty, full] = await t.atomically((tx) => [tx.counter(0), tx.counter(9)]);
    const helpers = [
      async (tx) => empty.take(tx),
      async (tx) => tx.retry(),
      async (tx) => (await new Promise((later) => setTimeout(later, 20)), full.take(tx)),
    ];
    for (const other of helpers) {
      const both = async (tx) => {
        const [first, second] = [helpers[0](tx), other(tx)];
        return [await first, await second];
      };
      console.log(await t.atomically((tx) => tx.orElse(both, () => "waits")));
    }`;
  const own = `${connecting} Promise.reject(new Error("its own"))`;
  for (const mode of ["--unhandled-rejections=throw", "--unhandled-rejections=strict"]) {
    assert.equal(run(program, mode), "waits\nwaits\nwaits\n");
    assert.throws(() => run(own, mode), /its own/);
  }
});

test("a helper is stopped quietly after another package has replaced process.emit", () => {
  // The package signal-exit keeps the function that it found when it was imported, as this does.
  const program = `const emit = process.emit;
    ${connecting}
    process.emit = (...args) => emit.apply(process, args);
    const helper = async (tx) => tx.retry();
    const both = async (tx) => {
      const [first, second] = [helper(tx), helper(tx)];
      return [await first, await second];
    };
    console.log(await t.atomically((tx) => tx.orElse(both, () => "waits")));`;
  assert.equal(run(program), "waits\n");
});

test("an action that is left with the wrong branch's tx fails the attempt", async () => {
  const outer = tessel.atomically((tx) =>
    tx.orElse(
      (branch) => (tx.afterCommit(() => {}), branch.retry()),
      () => {},
    ),
  );
  await assert.rejects(outer, { code: "Misuse" });
  const ended = tessel.atomically(async (tx) => {
    const branch = await tx.orElse(
      (branch) => branch,
      (branch) => branch,
    );
    branch.afterCommit(() => {});
  });
  await assert.rejects(ended, { code: "Misuse" });
});

test("an action's error that cannot be printed does not fail the call", () => {
  const program = `${connecting}
    const error = { [Symbol.for("nodejs.util.inspect.custom")]: () => null.text };
    console.log(await t.atomically((tx) => (tx.afterCommit(() => Promise.reject(error)), "done")));`;
  assert.equal(run(program), "done\n");
});

test("the process outlives the thread that loaded the library", () => {
  const work = `import("${library}").then(async ({ Tessel }) => {
    const t = await Tessel.connect();
    await t.atomically((tx) => void tx.counter(0));
    await t.close();
  })`;
  const program = `import { Worker } from "node:worker_threads";
    for (let i = 0; i < 5; i++) {
      const worker = new Worker(${JSON.stringify(work)}, { eval: true });
      await new Promise((exited) => worker.on("exit", exited));
      await new Promise((later) => setTimeout(later, 200));
    }
    console.log("survived");`;
  assert.equal(run(program), "survived\n");
});

test("an idle connection does not keep the process alive", () => {
  const index = new URL("../src/index.js", import.meta.url);
  const program = `const t = await (await import("${index}")).Tessel.connect();
    console.log(await t.atomically((tx) => tx.counter(7).get(tx)))`;
  const output = execFileSync(process.execPath, ["--input-type=module", "-e", program]);
  assert.equal(output.toString(), "7\n");
});

test("nor does a connection that has never had to wait for a reply", () => {
  // On a busy machine, even `connect` can be answered at once.
  const native = new URL("../src/native.js", import.meta.url);
  const program = `new (await import("${native}")).Connection();
    setTimeout(() => process.exit(1), 10_000).unref();`;
  run(program);
});

test("a record's fields are read back whatever their names", async () => {
  const many = Array.from({ length: 3000 }, (_, i) => `field${i}`);
  const names = ["", "é", "x".repeat(32), ...many];
  for (const keys of [names, ["__proto__", "toString"]]) {
    const record = Object.fromEntries(keys.map((key) => [key, { key }]));
    const variable = await tessel.atomically((tx) => tx.var([record, record]));
    assert.deepEqual(await tessel.atomically((tx) => variable.read(tx)), [record, record]);
  }
});

test("a sum that a number would round is an overflow, unless the amount is a bigint", async () => {
  const most = await tessel.atomically((tx) => tx.var(Number.MAX_SAFE_INTEGER));
  await appliesNothing((tx) => most.addLater(tx, 1), "Overflow");
  assert.equal((await tessel.atomically((tx) => most.addLater(tx, 2n))).get(), 2n ** 53n + 1n);
});

test("a body that returns its claim, but also uses it or does more, gets an ordinary one", async () => {
  const jobs = await tessel.atomically((tx) => tx.workQueue<number>(1));
  await tessel.atomically((tx) => jobs.put(tx, 1));
  let seen;
  await tessel.atomically((tx) => {
    const claim = jobs.claim(tx, 60_000);
    void claim.then((it) => (seen = it.job));
    return claim;
  });
  assert.equal(seen, 1);
  await appliesNothing((tx) => (jobs.claim(tx, 60_000), target.add(tx)));
});

test("readers that share a feed get every transaction, and its position passes none", async () => {
  const cell = await tessel.atomically((tx) => tx.var(0));
  const feed = await tessel.feed(null, [cell]);
  const seen: unknown[] = [];
  let [written, passed] = [0, ""];
  const read = async () => {
    for await (const { position, changes } of feed) {
      return seen.push(position > passed ? changes[0]!.value : "passed");
    }
  };
  const write = (value: number) => tessel.atomically((tx) => cell.write(tx, value));
  const readers = Promise.all([read(), read(), read(), read(), read()]);
  while (seen.length < 5) {
    await write(++written);
    passed = await feed.position();
  }
  await write(++written);
  await readers;
  while (!seen.includes(written)) await read();
  assert.deepEqual(
    seen,
    Array.from({ length: written }, (_, at) => at + 1),
  );
  await feed.close();
});

test("an iterator that is refilled does not give its old items", async () => {
  const rows: [string, number][] = [];
  const next = () => ({ done: rows.length === 0, value: rows.pop()! });
  const cursor = { next, [Symbol.iterator]: () => ({ next }) };
  const added = await tessel.atomically(async (tx) => {
    const map = tx.map<string, number>();
    const insert = (key: string) => (rows.push([key, 0]), map.insertMany(tx, cursor));
    return [await insert("a"), await insert("b")];
  });
  assert.deepEqual(added, [1, 1]);
});

test("an iterable that gives one batch at a time may end", async () => {
  const added = await tessel.atomically(async (tx) => {
    const [map, rows] = [tx.map<number, number>(), [1, 2, 3]];
    const pairs = () => rows.splice(0, 2).map((it) => [it, it] as const);
    const batch = { [Symbol.iterator]: () => pairs().values() };
    const insert = () => map.insertMany(tx, batch);
    return [await insert(), await insert(), await insert()];
  });
  assert.deepEqual(added, [2, 1, 0]);
});

test("each time in a key of an ordered map is found by either spelling", async () => {
  const [padded, bare] = ["2031-01-01T00:00:00.000Z", "2031-01-02T00:00:00Z"];
  const found = await tessel.atomically(async (tx) => {
    const map = tx.orderedMap<string[], number>();
    await map.insert(tx, [padded, bare], 1);
    return map.get(tx, [padded, new Date(bare).toISOString()]);
  });
  assert.equal(found, 1);
});

test("a feed's timeout does not start again when another reader has got the batch", async () => {
  const timeouts: number[] = [];
  const ask = async (options?: { timeout?: number }): Promise<any> => {
    const batch = timeouts.push(options!.timeout!);
    await sleep(5);
    return [batch, "", "", batch === 1 ? [] : [["", 0, []]]];
  };
  await new Feed(ask, 0).next({ timeout: 1000 });
  assert.ok(timeouts[1]! < timeouts[0]!);
});

test("a rerun does not go on from the bad row of a generator", async () => {
  const rows = (function* (): Generator<[number, unknown]> {
    yield [0, new Date()];
  })();
  await appliesNothing(async (tx) => {
    await source.deduct(tx, 1); // It is presumed, so an error causes a rerun.
    await tx.map<number, unknown>().insertMany(tx, rows);
  });
});

test("a snapshot or a feed that cannot end cleanly keeps a doubt", async () => {
  const [other, doubt] = [await Tessel.connect(), new InDoubtError("id")];
  const feed = await other.feed(null, [source]);
  const read = () => other.close().then(() => Promise.reject(doubt));
  await assert.rejects(other.snapshot(read), doubt);
  await feed[Symbol.asyncDispose]();
});

test("the error for an item that JavaScript cannot hold has that item", () => {
  const item = [0xd4, 1, 0];
  const later = new Later(1, itemOf, [1, Uint8Array.of(0x92, 0xc0, ...item), 0, [], ""]);
  assert.throws(
    () => later.get(),
    (error) => error instanceof UndecodableError && Buffer.from(item).equals(error.item!.bytes()),
  );
});
