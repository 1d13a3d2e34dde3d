// Calls the C ABI, which docs/abi.md in Tessel's repository specifies.
//
// The event loop is the pump: it watches a socket that is readable while replies are waiting.

import { Socket, type SocketConstructorOpts } from "node:net";
import { fileURLToPath } from "node:url";
import koffi from "koffi";
import { TesselError, errorOf } from "./errors.js";
import { Reader, Writer, latest } from "./msgpack.js";

const ABI_VERSION = 2;
const NO_CLIENT = -1;
const HEADER_BYTES = 12;
const BUFFER_BYTES = 64 << 10;

const bundled = `../../native/libtessel-${process.platform}-${process.arch}.so`;
const library = koffi.load(
  process.env.TESSEL_LIBRARY || fileURLToPath(new URL(bundled, import.meta.url)),
);
const abi = {
  version: library.func("uint32_t tessel_abi_version()"),
  client: library.func("int64_t tessel_client()"),
  submit: library.func("int64_t tessel_submit(uint64_t, uint64_t, void*, size_t, void*, size_t)"),
  next: library.func("int64_t tessel_next(uint64_t, void*, size_t, uint32_t)"),
  descriptor: library.func("int64_t tessel_descriptor(uint64_t)"),
  close: library.func("int64_t tessel_close(uint64_t)"),
};
if (abi.version() !== ABI_VERSION) {
  throw new Error(`Tessel's native library has ABI ${abi.version()}, not ${ABI_VERSION}`);
}

/** Whoever waits for a reply. */
export interface Waiter {
  resolve(value: any): void;
  reject(error: unknown): void;
}

/** Makes the object for a handle in a reply. The kinds of variable provide it. */
export const decoding = { handle: (packed: Uint8Array): unknown => packed };

/**
 * A request and its reply share a buffer. Encoding or decoding may make another request, which
 * needs its own.
 */
const spareWriters: Writer[] = [];
const PENDING = Symbol("pending");

/**
 * A reply that does not fit its buffer is delivered later. `var.reread` must be answered at once,
 * so its reply has a buffer with room for any value. Decoding never makes that request.
 */
const valueBuffer = Buffer.allocUnsafeSlow(2 << 20);

/** Returns the reply, or `PENDING` if it will come under `token`. */
function submit(client: number, token: number, request: readonly unknown[]): unknown {
  const writer = spareWriters.pop() ?? new Writer();
  try {
    writer.arrayHeader(request.length);
    for (let i = 0; i < request.length; i++) writer.value(request[i]);
    const { bytes, length } = writer;
    const reply = request[0] === "var.reread" ? valueBuffer : bytes;
    const replied = checked(abi.submit(client, token, bytes, length, reply, reply.length));
    return replied ? readReply(reply, 0) : PENDING;
  } finally {
    writer.length = 0;
    if (writer.bytes.length <= BUFFER_BYTES) spareWriters.push(writer);
  }
}

/** Returns the value of the reply at `offset`, or throws its error. */
export function readReply(bytes: Buffer, offset: number): unknown {
  const reader = new Reader(bytes, offset + 1, decoding.handle);
  const kind = reader.value();
  if (kind !== null) throw errorOf(kind as string, reader.value() as string);
  try {
    const value = reader.value();
    latest.floats = reader.floats;
    return value;
  } catch (cause) {
    // Any failure is `WrongType`, so that a take is undone, or keeps its item.
    if (cause instanceof TesselError && cause.code === "WrongType") throw cause;
    throw Object.assign(new TesselError("WrongType", `the value cannot be decoded: ${cause}`), {
      cause,
    });
  }
}

function checked(status: number): number {
  if (status === NO_CLIENT) throw new TesselError("Closed", "the connection has been closed");
  if (status < 0) throw new Error(`Tessel's native library returned status ${status}`);
  return status;
}

/** Makes a request that needs no connection. */
export function askProcess<T>(...request: unknown[]): T {
  return submit(0, 0, request) as T;
}

/** A client of the native library. It keeps the process alive only while it has requests out. */
export class Connection {
  readonly #client: number = checked(abi.client());
  readonly #socket = new Socket({
    fd: checked(abi.descriptor(this.#client)),
    writable: false,
    // Unlike the event `data`, this needs no new buffer for each read.
    onread: { buffer: Buffer.alloc(256), callback: () => (this.#deliver(), true) },
  } as SocketConstructorOpts);
  readonly #waiting = new Map<number, Waiter>();
  readonly #closed: Promise<void>;
  #closing = false;
  #buffer = Buffer.allocUnsafeSlow(BUFFER_BYTES);
  #tokens = 0;

  constructor() {
    this.#socket.unref();
    this.#socket.resume();
    this.#closed = new Promise((resolve) => {
      this.#socket.on("close", () => resolve(this.#deliver()));
    });
  }

  newToken(): number {
    return ++this.#tokens;
  }

  /** Makes a request that never waits. */
  now<T>(request: readonly unknown[]): T {
    const reply = submit(this.#client, this.newToken(), request);
    if (reply === PENDING) throw new Error(`Tessel did not answer \`${request[0]}\` at once`);
    return reply as T;
  }

  /** Makes a request, and gives its reply to `waiter`, now or later. */
  start(request: readonly unknown[], waiter: Waiter, token = this.newToken()): void {
    try {
      const reply = submit(this.#client, token, request);
      if (reply !== PENDING) return waiter.resolve(reply);
      if (this.#waiting.size === 0) this.#socket.ref();
      this.#waiting.set(token, waiter);
    } catch (error) {
      waiter.reject(error);
    }
  }

  /** As `start`, as a promise. */
  ask<T>(request: readonly unknown[], token?: number): Promise<T> {
    return new Promise((resolve, reject) => this.start(request, { resolve, reject }, token));
  }

  close(): Promise<void> {
    this.#closing = true;
    this.#socket.ref();
    abi.close(this.#client);
    return this.#closed;
  }

  #deliver(): void {
    for (let length; (length = abi.next(this.#client, this.#buffer, this.#buffer.length, 0)) > 0;) {
      if (length > this.#buffer.length) this.#buffer = Buffer.allocUnsafeSlow(length);
      else for (let offset = 0; offset < length;) offset = this.#deliverOne(offset);
    }
    if (this.#waiting.size === 0 && !this.#closing) this.#socket.unref();
  }

  /** Returns where the next reply starts. */
  #deliverOne(offset: number): number {
    const frames = this.#buffer;
    const token = frames.readUIntLE(offset, 6);
    const waiter = this.#waiting.get(token);
    this.#waiting.delete(token);
    try {
      waiter?.resolve(readReply(frames, offset + HEADER_BYTES));
    } catch (error) {
      waiter?.reject(error);
    }
    return offset + HEADER_BYTES + frames.readUInt32LE(offset + 8);
  }
}
