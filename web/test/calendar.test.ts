import assert from "node:assert/strict";
import { test } from "node:test";
import { dayOf, periodOf } from "../src/index.ts";

const at = (time: string) => BigInt(Date.parse(time));

test("a period runs from one local midnight to another", () => {
  process.env.TZ = "America/Los_Angeles";
  assert.deepEqual(periodOf("2027-03"), { from: at("2027-03-01T00:00-08:00"), until: at("2027-04-01T00:00-07:00") });
  assert.deepEqual(periodOf(" 2027-1-1", "2027-12-31"), periodOf("2027"));
  assert.throws(() => periodOf("2027-02", "2027-01-31"), /cannot end before/);
});

test("every moment lies in its own day, also where clocks change at midnight", () => {
  for (const zone of ["America/Santiago", "America/Havana", "Pacific/Kiritimati", "Australia/Lord_Howe"]) {
    process.env.TZ = zone;
    for (let time = at("2028-01-01"); time < at("2029-01-01"); time += 3_300_000n) {
      const { from, until } = periodOf(dayOf(time));
      assert.ok(from <= time && time < until, `${zone} ${time}`);
    }
  }
});

test("a slip of one character gives the day that was written, or is refused", () => {
  process.env.TZ = "Asia/Tokyo";
  const day = "2027-02-28";
  for (let place = 0; place < day.length; place++) {
    for (const character of "0123456789-/.T") {
      const written = day.slice(0, place) + character + day.slice(place + 1);
      const isDay = written >= "1970" && new Date(`${written}T00:00Z`).toJSON()?.startsWith(written);
      if (isDay) assert.equal(dayOf(periodOf(written).from), written);
      else assert.throws(() => periodOf(written), /write a day like/, written);
    }
  }
});
