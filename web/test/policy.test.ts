import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { type Failover, FailoverPolicy, LEAST_PATIENCE_MILLIS } from "../src/policy.ts";

test("the failover policy decides as the Java library's does", () => {
  let policy!: FailoverPolicy;
  let request!: Failover;
  for (const line of readFileSync(new URL("../../docs/failover.txt", import.meta.url), "utf8").split("\n")) {
    const [event = "", decision] = line.split(/ *-> /);
    const words = event.split(" ");
    const [time = 0, count = 0, node, extra = 0, , seed = 0] = words.map(Number);
    const what = words[1];
    if (words[0] === "nodes") policy = new FailoverPolicy(count, extra, LEAST_PATIENCE_MILLIS, seed);
    if (!/^\d/.test(line)) continue;
    if (what === "action" || what === "read") request = policy.begin(what, time, node);
    else if (what === "found") policy.introduce(Number(node), extra);
    else if (what === "taken") request.acknowledged(Number(node), time);
    else if (what === "failed") request.failed(Number(node), extra, time);
    else if (what === "answered") request.answered(Number(node), time);
    else assert.equal(request.dueAt(), time, line);
    if (what === "answered" || what === "found") continue;
    const asked = request.poll(time).join(", ");
    assert.equal(`ask [${asked}], due ${request.dueAt() === Infinity ? "never" : request.dueAt()}`, decision, line);
  }
});

test("a read gets past fifteen silent nodes in a minute", () => {
  const request = new FailoverPolicy(300, 0, LEAST_PATIENCE_MILLIS, 1).begin("read", 0);
  const asked: number[] = [];
  for (let now = 0; now < 60_000; now = request.dueAt()) asked.push(...request.poll(now));
  assert.ok(asked.length > 15 && asked.length <= 20, `asked ${asked.length}`);
});

test("a node that kept failing while the others stalled soon gets its turn again", () => {
  const request = new FailoverPolicy(4, 4, LEAST_PATIENCE_MILLIS, 1).begin("action", 0, 0);
  let now = 0;
  for (; now < 60_000; now = request.dueAt()) {
    for (const node of request.poll(now)) {
      if (node === 0) request.failed(node, 0, now);
      else request.acknowledged(node, now);
    }
  }
  for (const node of [1, 2, 3]) request.failed(node, 0, now);

  const asked: number[] = [];
  for (; !asked.includes(0); now = Math.max(now, request.dueAt())) {
    for (const node of request.poll(now)) {
      asked.push(node);
      request.failed(node, 0, now);
    }
  }
  assert.ok(asked.length <= 7, `it asked ${asked}`);
});
