// Books a co-op's rooms by the hour. There is no server: a booking is a record, which is put together with its payment.
//
//   node rooms.mjs KEY-FILE day 2027-05-01
//   node rooms.mjs KEY-FILE book hall 2027-05-01 18 2 "Choir practice"      from 18:00, for two hours
//   node rooms.mjs KEY-FILE cancel hall 2027-05-01 18
//   node rooms.mjs KEY-FILE tidy                                            a moderator frees what was not paid for
//
// rooms.json says where: { "network": ID, "nodes": [URL], "space": 1, "treasury": "3-89", "prices": { "hall": 20 } }
import { readFileSync } from "node:fs";
import { ABSENT, accountName, Client, Member, Outbox, parseAccountName, parseKeyFile, SpaceRecords } from "commons-ledger";
import { FolderStore } from "commons-ledger/folder-store";

const HOUR_MILLIS = 3_600_000;

const { network, nodes, space, treasury, prices } = JSON.parse(readFileSync("rooms.json", "utf8"));
const [keyFile, command, ...words] = process.argv.slice(2);
const { key, account } = parseKeyFile(readFileSync(keyFile, "utf8"));
const member = new Member(new Client({ network, nodes }), account, key);
const calendar = await SpaceRecords.of(member, BigInt(space));
const recipient = parseAccountName(treasury);

// A booking that a crash left on its way is finished first, so it is neither lost nor paid twice.
const outbox = new Outbox(member, new FolderStore(`outbox-${account}`));
await outbox.resume();

// The time comes first. So a day is one range, and new bookings clear the oldest away once those have expired.
function slot(room, day, hour) {
  const time = `${day}T${String(hour).padStart(2, "0")}`;
  const start = new Date(`${time}:00Z`);
  if (!start.toJSON()?.startsWith(time) || !Object.hasOwn(prices, room)) throw new Error(`There is no ${room} at ${time}.`);
  return { key: `rooms/${time} ${room}`, expires: BigInt(start.getTime() + 24 * HOUR_MILLIS) };
}

// The ledger knows no prices, but each record shows what was paid with it, and for how many.
function isPaid({ key, fee, puts }) {
  const room = key.split(" ")[1];
  return Object.hasOwn(prices, room) && fee?.recipient === recipient && fee.amount >= puts * BigInt(prices[room]);
}

async function write(writes, fee) {
  const { fate } = await outbox.act(await calendar.prepare(writes, fee));
  const verdict = fate.entry?.receipt.inclusion.outcome.verdict ?? fate.kind;
  if (verdict === "keys changed") return write(writes, fee);
  if (verdict === "version differs") throw new Error("That is taken, or has changed. Nothing was paid.");
  if (verdict !== "done") throw new Error(`Not done: ${verdict}.`);
}

const commands = {
  async day(day) {
    for await (const booking of calendar.list(`rooms/${day}`)) {
      const purpose = booking.value ? new TextDecoder().decode(booking.value) : booking.legibility;
      console.log(accountName(booking.owner), isPaid(booking) ? "paid" : "UNPAID", JSON.stringify([booking.key, purpose]));
    }
    await calendar.tend();
  },

  async book(room, day, from, hours, purpose) {
    const value = new TextEncoder().encode(purpose);
    const slots = Array.from({ length: Number(hours) }, (_, later) => slot(room, day, Number(from) + later));
    const found = await Promise.all(slots.map(({ key }) => calendar.get(key)));
    if (found[0] && found.every((booking) => booking?.owner === account && isPaid(booking))) return console.log("You have booked and paid for that already.");
    const amount = BigInt(prices[room] * slots.length);
    await write(slots.map((free) => ({ kind: "put", ...free, expected: ABSENT, value })), { recipient, amount });
    console.log(`Booked, for ${amount}.`);
  },

  async cancel(room, day, hour) {
    const booking = await calendar.get(slot(room, day, Number(hour)).key);
    if (booking) await write([{ kind: "delete", key: booking.key, expected: booking.version }]);
    console.log("It is free.");
  },

  async tidy() {
    for await (const booking of calendar.list("rooms/")) {
      if (!isPaid(booking)) await write([{ kind: "delete", key: booking.key, expected: booking.version }]);
    }
  },
};

try {
  if (!Object.hasOwn(commands, command)) throw new Error(`Say one of: ${Object.keys(commands).join(", ")}.`);
  await commands[command](...words);
} catch (error) {
  console.error(error.message);
  process.exitCode = 1;
}
