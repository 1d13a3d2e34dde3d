// A picker for examples/warehouse.py. It shares its bags and bins with those in other languages.

import { type TBag, type TCounter, TVar, Tessel, type Tx } from "../src/index.js";

// Python's dataclasses of the same names.
type Job = { number: number; source: TCounter; target: TCounter; count: number };
type Receipt = { job: Job; picker: string; filled: boolean };
type Dock = {
  rush: TBag<Job>;
  routine: TBag<Job>;
  receipts: TBag<Receipt>;
  present: TCounter;
  open: TVar<boolean>;
};

/** A rush job, or else a routine one. Parks while there is neither, unless the dock has closed. */
function claim(tx: Tx, dock: Dock) {
  return tx.orElse(
    (tx) => dock.rush.take(tx),
    (tx) => dock.routine.take(tx),
    async (tx) => tx.check(!(await dock.open.read(tx))),
  );
}

async function fill(tx: Tx, job: Job) {
  await job.source.take(tx, job.count); // Retries if the bin is short.
  job.target.add(tx, job.count);
  return true;
}

/** Returns whether there may be more to do. */
async function pick(tx: Tx, dock: Dock) {
  const job = await claim(tx, dock);
  if (!job) return false;
  const filled = await tx.orElse(
    (tx) => fill(tx, job),
    () => false,
  );
  dock.receipts.put(tx, { job, picker: "TypeScript", filled });
  return true;
}

const tessel = await Tessel.connect();
const dock = await tessel.atomically(async (tx) => {
  const dock = await (await tx.waitFor("warehouse/dock", TVar<Dock>)).read(tx);
  dock.present.add(tx);
  return dock;
});
while (await tessel.atomically((tx) => pick(tx, dock)));
await tessel.close();
