// Runs the conformance suite's expressions on this package. clients/conformance defines them.

import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import type { JobInfo } from "../src/index.js";
import { Claim, Delay, Handle, Later, TBag, Tessel, TesselError, type Tx } from "../src/index.js";
import { type Feed, PartlyLoadedError } from "../src/index.js";

/** An error that a body throws itself. */
class Thrown extends Error {
  override name = "Thrown";
}

/** Where an expression is evaluated. */
type Place = { tx: Tx; signal: AbortSignal };
type Table = Record<string, (place: Place, ...args: any[]) => unknown>;

let tessel: Tessel;
let keptTx: Tx;
let notes: unknown[] = [];
const variables = new Map<string, any>();
const feeds: Record<string, Feed> = {};
const commands = new Map<number, AbortController>();

async function evaluate(place: Place, expression: any): Promise<any> {
  if (!Array.isArray(expression)) return expression;
  const [name, ...args] = expression;
  if (forms[name]) return forms[name](place, ...args);
  const values = await evaluateEach(place, args);
  return (await (functions[name] ?? operation(name))(place, ...values)) ?? null;
}

async function evaluateEach(place: Place, expressions: unknown[]) {
  const values = [];
  for (const expression of expressions) values.push(await evaluate(place, expression));
  return values;
}

const branch = (place: Place, expression: unknown) => (tx: Tx) =>
  evaluate({ ...place, tx }, expression);

const forms: Table = {
  atomically: (place, body, seconds) =>
    tessel.atomically(branch(place, body), { ...place, timeout: seconds && 1000 * seconds }),
  snapshot: (place, read, seconds) =>
    tessel.snapshot(branch(place, read), { lifetime: seconds && 1000 * seconds }),
  other_code: (place, body) => tessel.atomically((tx) => branch(place, body)(tx)),
  named: (place, name, body) => tessel.atomically(branch(place, body), { name }),
  or_else: (place, first, ...others) =>
    place.tx.orElse(branch(place, first), ...others.map((other) => branch(place, other))),
  catch: (place, body, handler) =>
    place.tx.catch(branch(place, body), branch(place, handler), Thrown),
  try: (place, body) => evaluate(place, body).catch(kindOf),
  together: (place, ...args) => Promise.all(args.map((arg) => evaluate(place, arg))),
  in_background: (place, body) => (evaluate(place, body), null),
  async repeat(place, times, body) {
    for (let i = 0; i < times; i++) {
      variables.set("i", i);
      await evaluate(place, body);
    }
  },
  on: async (place, host, body) => branch(place, body)(place.tx.on(await evaluate(place, host))),
  with_kept_tx: (place, body) => branch(place, body)(keptTx),
  async unawaited(place, [name, ...args]) {
    operation(name)(place, ...(await evaluateEach(place, args)));
  },
};

const found = async (value: Promise<unknown>) => [await value].filter((it) => it !== undefined);

const plain = (it: unknown) => (it instanceof Claim ? [it.lease, it.tries, it.job] : it);

function plainJob(it: JobInfo<unknown>): unknown[] {
  const { id, state, priority, group = null, tries, due, reason = null } = it;
  return [id, state, it.error ? null : it.job, priority, group, tries, due !== undefined, reason];
}

const functions: Table = {
  do: (_, ...values) => values.at(-1),
  list: (_, ...items) => items,
  map(_, ...parts) {
    const entries = parts.flatMap((key, i): [any, any][] => (i % 2 ? [] : [[key, parts[i + 1]]]));
    const isRecord = entries.every(([key]) => typeof key === "string");
    return isRecord ? Object.fromEntries(entries) : new Map(entries);
  },
  int: (_, text) => BigInt(text),
  float: (_, text) => Number(text),
  bytes: (_, text) => Buffer.from(text, "hex"),
  cyclic: (_, value: unknown[] = []) => (value.push(value), value),
  unstorable: () => console.log,
  get: (_, name) => variables.get(name),
  let: (_, name, value) => (variables.set(name, value), value),
  async forget(_, name) {
    variables.delete(name);
    await sleep(0);
    gc!();
  },
  release: (_, name) => variables.get(name).close(),
  plus: (_, a, b) => a + b,
  equal: (_, a, b) => (a instanceof Handle ? a.equals(b) : isDeepStrictEqual(a, b)),
  item: (_, items, index) => items[index],
  count: (_, items) => items.length,
  async await_notes(_, count) {
    while (notes.length < count) await sleep(5);
  },
  note: (_, note) => void notes.push(note),
  notes: () => notes,
  reset: () => ((notes = []), variables.clear()),
  cancel: (_, id) => commands.get(id)!.abort(),

  use_identity: (_, folder) => Tessel.useIdentity(folder),
  connect: async (_, ...addresses) => void (tessel = await Tessel.connect(addresses)),
  close: () => tessel.close(),
  hosts: () => tessel.hosts(),
  new_host: () => tessel.newHost(),
  resolve: (place, id) => tessel.resolve(id, place),
  export: (_, handle, seconds) => tessel.export(handle, 1000 * seconds),
  import: (_, text) => tessel.import(text, Handle),
  host_of: (_, handle) => handle.host,
  at: (_, array, index) => array.at(index),
  length: (_, array) => array.length,
  capacity: (_, queue) => queue.capacity,
  delay: (_, seconds) => new Delay(1000 * seconds),
  seconds: (_, seconds) => 1000 * seconds,
  after: (_, seconds) => 1000 * seconds,
  at_time: (_, seconds) => new Date(1000 * seconds),
  max_tries: (_, queue) => queue.maxTries,
  dead_letters: (_, queue) => queue.deadLetters(),

  position: ({ tx }) => tx.position(),
  "feed.open": async (_, slot, name, of) => void (feeds[slot] = await tessel.feed(name, of)),
  async "feed.read"(_, slot, count) {
    const all = [];
    for await (const { changes } of feeds[slot]!) {
      all.push(changes.map((it) => [it.op, it.key, it.field, it.value, it.old]));
      if (all.length === count) break;
    }
    return all;
  },
  "feed.position": (_, slot) => feeds[slot]!.position(),
  "feed.save": (_, slot, position) => feeds[slot]!.save(position),
  "feed.save_in": ({ tx }, slot, position) => feeds[slot]!.saveIn(tx, position),
  "feed.seek": (_, slot, position) => feeds[slot]!.seek(position),
  "feed.close": (_, slot) => feeds[slot]!.close(),
  "feed.drop": (_, name) => tessel.dropFeed(name),

  fail: () => Promise.reject(new Thrown()),
  retry: ({ tx }) => tx.retry(),
  check: ({ tx }, condition) => tx.check(condition),
  attempt: ({ tx }) => tx.attempt,
  reason: ({ tx }) => tx.reason,
  keep_tx: ({ tx }) => void (keptTx = tx),
  after_commit: ({ tx }, note) => tx.afterCommit(() => notes.push(note)),
  failing_action: ({ tx }) => tx.afterCommit(() => Promise.reject(Object.create(null))),
  increase: ({ tx }, variable, amount) => variable.modify(tx, (value: number) => value + amount),
  wrap: ({ tx }, variable) => variable.modify(tx, (value: unknown) => [value]),
  older: async ({ tx }, from, to) => storeStock(tx, to, await readStock(tx, from), 1),
  take_parcel: async ({ tx }, bag) => void (keptStock = await bag.take(tx)),
  put_parcel: ({ tx }, bag) => storeStock(tx, bag, keptStock, 1),
  keep_older: async ({ tx }, from) => void (keptStock = await readStock(tx, from)),
  store_kept: ({ tx }, to, more) => storeStock(tx, to, keptStock, more),
  wait_out: ({ tx }, delay) => delay.wait(tx),
  async relist({ tx }, map, _keys, route) {
    const entries = [];
    if (route === "scan") for await (const entry of tx.scan(map)) entries.push(entry);
    else entries.push(...(route === "page" ? (await map.page(tx))[0] : await map.entries(tx)));
    const pairs = [];
    for (const [key, value] of entries) pairs.push([value, (await map.get(tx, key)) ?? -1]);
    return pairs;
  },
  async scan({ tx }, collection) {
    const items = [];
    for await (const item of tx.scan(collection)) items.push(item);
    return items;
  },
  read_vars: ({ tx }, ...cells) => tx.readMany(cells),
  read_counters: ({ tx }, ...cells) => tx.readMany(cells),
  lookup_bag: ({ tx }, name) => tx.lookup(name, TBag),
  "name.lookup": ({ tx }, name) => tx.lookup(name, Handle),
  "name.wait_for": ({ tx }, name) => tx.waitFor(name, Handle),
  "counter.get": async ({ tx }, counter) => {
    const count = await counter.getBigInt(tx);
    return count <= Number.MAX_SAFE_INTEGER ? Number(count) : count;
  },
  "timer.due": ({ tx }, timer) => found(timer.due(tx)),
  "lease.expires": ({ tx }, lease) => found(lease.expires(tx)),
  "work-queue.claim": ({ tx }, queue, duration) => queue.claim(tx, duration).then(plain),
  claim_id: async ({ tx }, queue, duration) => (await queue.claim(tx, duration)).id,
  result_id: (_, later) => later.get().id,
  "work-queue.submit": async ({ tx }, queue, job, { due, remember, ...rest }) => {
    const spans = { due: due && 1000 * due, remember: remember && 1000 * remember };
    return (await queue.submit(tx, job, { ...rest, ...spans })) ?? null;
  },
  "work-queue.job": async ({ tx }, queue, id) => {
    const job = await queue.job(tx, id);
    return job ? plainJob(job) : null;
  },
  "work-queue.counts": async ({ tx }, queue) => Object.values(await queue.counts(tx)).slice(0, 4),
  "work-queue.page": async ({ tx }, queue, ...rest) => {
    const { jobs, next } = await queue.page(tx, ...rest);
    return [jobs.map(plainJob), next ?? null];
  },
  only_claim: ({ signal }, queue, duration, timeout) =>
    tessel.atomically((tx) => queue.claim(tx, duration), { signal, timeout }).then(plain),
  take_later: ({ tx }, ...sources) => tx.takeLater(sources),
  take_stock_later: ({ tx }, bag) => tx.takeLater([bag]),
  claim_later: ({ tx }, duration, ...queues) => tx.claimLater(queues, duration),
  add_later: ({ tx }, variable, amount, path, min, max) =>
    variable.addToFieldLater(tx, path, amount, { min, max }),
  job_of: (_, claim) => claim,
  result: (_, later) => plain(later.get()),
  keep_result: (_, later) => void (keptStock = later.get()),
  resolved: async (_, id) => (await tessel.resolveWithResults(id))?.map((it) => plain(it.get())),
  get_many: async ({ tx }, map, ...keys) => Promise.all((await map.getMany(tx, keys)).map(found)),
  insert_many: ({ tx }, map, entries) => map.insertMany(tx, entries),
  async load({ signal }, map, count, keys, ...values) {
    const entry = (_: unknown, i: number) =>
      [i % keys, values[Math.floor((i * values.length) / count)]] as const;
    const progress = (loaded: number) => notes.push(loaded);
    await tessel.load(map, Array.from({ length: count }, entry), { signal, progress });
  },
  "record-map.check_field": ({ tx }, map, key, field, min, max) =>
    map.checkField(tx, key, field, { min, max }),
  schema: (_, indexes, counters, numbers, partitionBy) => ({
    indexes,
    counters,
    numbers,
    partitionBy,
  }),
  alter({ signal }, map, options) {
    const camelCase = (name: string) => name.replace(/_(.)/g, (_, it) => it.toUpperCase());
    const changes = Object.entries(options).map(([name, value]) => [camelCase(name), value]);
    return tessel.alter(map, Object.fromEntries(changes), { signal });
  },
  range: (_, options) => options,
  only: (_, map, fields) => map.only(...fields),
  "ordered-map.first": ({ tx }, map, range) => found(map.first(tx, range)),
  "ordered-map.last": ({ tx }, map, range) => found(map.last(tx, range)),
  "map.expires": ({ tx }, map, key) => found(map.expires(tx, key)),
  "map.get": ({ tx }, map, key) => found(map.get(tx, key)),
  "map.insert": ({ tx }, map, key, value) => found(map.insert(tx, key, value)),
  "map.remove": ({ tx }, map, key) => found(map.remove(tx, key)),
};

const renamed: Record<string, string> = {
  len: "size",
  wait: "acquire",
  signal: "release",
  bounded_queue: "queue",
};

function operation(name: string): Table[string] {
  const [kind, verb] = name.split(".") as [string, string];
  const method = renamed[verb] ?? verb.replace(/_(.)/g, (_, letter) => letter.toUpperCase());
  if (kind === "new" || kind === "name") return ({ tx }, ...args) => (tx as any)[method](...args);
  return ({ tx }, target, ...args) => target[method](tx, ...args);
}

let keptStock: any;

function readStock(tx: Tx, from: any): Promise<any> {
  return from.read?.(tx) ?? from.waitFor?.(tx, 0) ?? from.take(tx);
}

async function storeStock(tx: Tx, to: any, old: any, more: number): Promise<void> {
  const stock = { ...old, count: old.count + more };
  if (to.insert) await to.insert(tx, 0, stock);
  else if (to.add) to.add(tx, stock.count);
  else (to.write ?? to.put).call(to, tx, stock);
}

function render(value: any): unknown {
  if (typeof value === "bigint") return ["int", String(value)];
  if (typeof value !== "object" || value === null) return value ?? null;
  if (value instanceof Handle) return ["handle", value.id];
  if (value instanceof Later) return null;
  if (value instanceof Date) return value.getTime() / 1000;
  if (value instanceof Uint8Array) return ["bytes", Buffer.from(value).toString("hex")];
  if (Array.isArray(value)) return ["list", ...value.map(render)];
  return ["map", ...(value instanceof Map ? [...value] : Object.entries(value)).flat().map(render)];
}

function kindOf(error: Error): string {
  if (error instanceof PartlyLoadedError) return `PartlyLoaded by ${error.cause.code}`;
  return error instanceof TesselError ? error.code : error.name.replace(/(?<=.)Error$/, "");
}

for await (const line of createInterface(process.stdin)) {
  const [id, expression] = JSON.parse(line);
  commands.set(id, new AbortController());
  evaluate({ tx: undefined!, signal: commands.get(id)!.signal }, expression)
    .then((value) => ({ value: render(value) }))
    .catch((error) => ({
      error: kindOf(error),
      message: error.id ?? error.inDoubt?.join(" ") ?? error.message,
    }))
    .then((reply) => console.log(JSON.stringify({ id, ...reply })));
}
process.exit();
