import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";

import { Coalescer } from "../src/coalescer.js";
import { Code, Failure } from "../src/errors.js";
import type { Call } from "../src/pending.js";
import { waitUntil } from "./support/wait.js";

// It passes only while the bug exists.
test("known bug: after a shared message has timed out, any number of single calls are open at once", async () => {
  const callCount = 50_000;
  let openCount = 0;
  let maxOpenCount = 0;
  const singleCalls = new EventEmitter();
  const singleCallsEnd = once(singleCalls, "end");
  const coalescer = new Coalescer<number, string>(
    async () => {
      maxOpenCount = Math.max(maxOpenCount, ++openCount);
      await singleCallsEnd;
      openCount--;
      return "captured";
    },
    () => Promise.resolve(new Failure(Code.DEADLINE_EXCEEDED, "the event loop was busy")),
  );
  const call = { waitFor: (answers: Promise<unknown>) => answers, backOff: () => Promise.resolve() } as unknown as Call;
  const captures = Array.from({ length: callCount }, (_, index) => coalescer.sendRequest(call, index));
  await waitUntil("every call has been sent alone", () => maxOpenCount === callCount);
  singleCalls.emit("end");
  assert.equal((await Promise.all(captures)).length, callCount);
});
