// The TypeScript part of the benchmark that clients/conformance/benchmark.py describes.

import { setTimeout as sleep } from "node:timers/promises";
import { TOrderedMap, TQueue, TVar, TWorkQueue, Tessel, type Tx } from "../src/index.js";

type Held = number | { stock: number };

const added = (held: Held, amount: number): Held =>
  typeof held === "number" ? held + amount : { ...held, stock: held.stock + amount };

async function move(tx: Tx, from: TVar<Held>, to: TVar<Held>) {
  const held = await tx.readMany([from, to]);
  from.write(tx, added(held[0], -1));
  to.write(tx, added(held[1], 1));
}

const [calls, span] = [Number(process.argv[2]), 1000 * Number(process.argv[3])];
const tessel = await Tessel.connect();
const bins = await tessel.atomically(async (tx) =>
  (await tx.lookup(`transfers/${process.argv[4]}`, TVar<TVar<Held>[]>)).read(tx),
);
const below = (limit: number) => Math.floor(Math.random() * limit);

const number = await tessel.atomically((tx) => tx.lookup("transfers/number", TVar<number>));
const queue = await tessel.atomically((tx) => tx.lookup("transfers/queue", TQueue<string>));
const jobs = await tessel.atomically((tx) => tx.lookup("transfers/jobs", TWorkQueue<string>));
const lots = await tessel.atomically((tx) =>
  tx.lookup("transfers/lots", TOrderedMap<number, Held>),
);
const job = await tessel.atomically((tx) => queue.peek(tx));

async function turnLater(tx: Tx) {
  const item = await tx.takeLater([queue]);
  await queue.pushResult(tx, item);
  return item;
}

const work = {
  transfers() {
    const from = below(bins.length);
    const to = (from + 1 + below(bins.length - 1)) % bins.length;
    return tessel.atomically((tx) => move(tx, bins[from]!, bins[to]!));
  },
  number: () => tessel.atomically((tx) => number.modify(tx, (it) => it + 1)),
  "number-later": async () => (await tessel.atomically((tx) => number.addLater(tx, 1))).get(),
  queue: () => tessel.atomically(async (tx) => queue.push(tx, await queue.pop(tx))),
  "queue-later": async () => (await tessel.atomically(turnLater)).get(),
  async jobs() {
    await tessel.atomically((tx) => jobs.put(tx, job));
    const { lease } = await tessel.atomically((tx) => jobs.claim(tx, 60_000));
    await tessel.atomically((tx) => lease.finish(tx));
  },
  range: () => tessel.atomically((tx) => lots.range(tx)),
  scan: () =>
    tessel.snapshot(async (s) => {
      for await (const _ of s.scan(lots));
    }),
}[process.argv[5]!]!;

let done = 0;
let stopping = false;
const callers = Array.from({ length: calls }, async () => {
  const feed = process.argv[5] === "feed" && (await tessel.feed(null, [lots]));
  while (feed && !stopping) {
    for (const { changes } of await feed.next()) {
      changes.forEach((it) => it.value);
      done++;
    }
  }
  while (!stopping) {
    await work();
    done++;
  }
});
for (let i = 0; i < 2; i++) {
  await sleep(span);
  console.log(done);
}
stopping = true;
await Promise.all(callers);
await tessel.close();
