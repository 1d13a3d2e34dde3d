// A picker for examples/warehouse.py. It shares its jobs and bins with those in other languages.

import type { Claim, TBag, TCounter, TWorkQueue, Tx } from "../src/index.js";
import { TVar, Tessel, TesselError } from "../src/index.js";

// Python's dataclasses of the same names.
type Job = { number: number; source: TCounter; target: TCounter; count: number };
type Receipt = { job: Job; picker: string; filled: boolean };
type Dock = {
  jobs: TWorkQueue<Job>;
  receipts: TBag<Receipt>;
  present: TCounter;
  open: TVar<boolean>;
};

/** Parks while there is no job, unless the dock has closed. */
function claimNext(tx: Tx, dock: Dock) {
  return tx.orElse(
    (tx) => dock.jobs.claim(tx, 2000),
    async (tx) => tx.check(!(await dock.open.read(tx))),
  );
}

async function fill(tx: Tx, job: Job) {
  await job.source.take(tx, job.count); // Retries if the bin is short.
  job.target.add(tx, job.count);
  return true;
}

async function pick(tx: Tx, dock: Dock, { lease, job }: Claim<Job>) {
  await lease.finish(tx);
  const filled = await tx.orElse(
    (tx) => fill(tx, job),
    () => false,
  );
  dock.receipts.put(tx, { job, picker: "TypeScript", filled });
}

const tessel = await Tessel.connect();
const dock = await tessel.atomically(async (tx) => {
  const dock = await (await tx.waitFor("warehouse/dock", TVar<Dock>)).read(tx);
  dock.present.add(tx);
  return dock;
});
for (;;) {
  const claim = await tessel.atomically((tx) => claimNext(tx, dock));
  if (!claim) break;
  try {
    await tessel.atomically((tx) => pick(tx, dock, claim));
  } catch (error) {
    // If the lease is lost, the job is another picker's by now.
    if (!(error instanceof TesselError && error.code === "LeaseLost")) throw error;
  }
}
await tessel.close();
