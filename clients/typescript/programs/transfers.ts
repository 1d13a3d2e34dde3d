// The TypeScript part of the benchmark that clients/conformance/transfers.py describes.

import { setTimeout as sleep } from "node:timers/promises";
import { TVar, Tessel, type Tx } from "../src/index.js";

async function move(tx: Tx, from: TVar<number>, to: TVar<number>) {
  const stock = await tx.readMany([from, to]);
  from.write(tx, stock[0] - 1);
  to.write(tx, stock[1] + 1);
}

const [calls, span] = [Number(process.argv[2]), 1000 * Number(process.argv[3])];
const tessel = await Tessel.connect();
const bins = await tessel.atomically(async (tx) =>
  (await tx.lookup("transfers/bins", TVar<TVar<number>[]>)).read(tx),
);
const below = (limit: number) => Math.floor(Math.random() * limit);

let done = 0;
let stopping = false;
const callers = Array.from({ length: calls }, async () => {
  while (!stopping) {
    const from = below(bins.length);
    const to = (from + 1 + below(bins.length - 1)) % bins.length;
    await tessel.atomically((tx) => move(tx, bins[from]!, bins[to]!));
    done++;
  }
});
await sleep(span);
const [before, began] = [done, performance.now()];
await sleep(span);
console.log((1000 * (done - before)) / (performance.now() - began));
stopping = true;
await Promise.all(callers);
await tessel.close();
