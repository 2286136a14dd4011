import { useSignal } from "@preact/signals";
import { type Council, equal, type Reading, supermajority } from "../../src/index.ts";
import type { Connection } from "../connection.ts";
import { Card, useEvery, useNow, useWatched } from "../parts.tsx";
import { counted, figure, hostOf, span, when } from "../words.ts";
import { drawable, Graph, type GraphJson, type SeatJson } from "./graph.tsx";
import { Proposals, readCouncil } from "./proposals.tsx";
import { SeatName } from "./seat-name.tsx";

const REFRESH_MILLIS = 1_000;
/** This view is watched without being touched. */
const WATCHED_MILLIS = 60_000;
/** A page that is left alone looks ever less often, and must then say how old its picture is. */
const FRESH_MILLIS = 5_000;
const SAMPLES_AVERAGED = 10;
const SLOW_SEATS_MILLIS = 10_000;
const MAX_SLOW_SEATS = 20;
const LAGGING_ROUNDS = 5;

interface Sample {
  readonly node: string;
  readonly takenAt: number;
  readonly graph: GraphJson;
  readonly reading: Reading<Council | undefined>;
}

export function Network({ connection }: { connection: Connection }) {
  const samples = useSignal<readonly Sample[]>([]);
  const firstSeat = useSignal(0);
  const isPaused = useSignal(false);
  useEvery(
    REFRESH_MILLIS,
    async () => {
      if (isPaused.value) return;
      const reading = await readCouncil(connection);
      const sample = await connection.client.nodes.run(async (link, attempt) => {
        const graph = drawable(await link.json(`/v1/graph?first_seat=${firstSeat.value}`, attempt));
        return { node: link.address, takenAt: Date.now(), graph, reading };
      }, connection.once);
      if (!isPaused.value)
        samples.value = [...samples.value.filter(({ node }) => node === sample.node), sample].slice(-SAMPLES_AVERAGED);
    },
    [],
    WATCHED_MILLIS,
  );

  const now = useNow();
  const [oldest, newest] = [samples.value[0], samples.value.at(-1)];
  const governance = newest?.reading.value;
  if (!oldest || !newest || !governance)
    return (
      <Card title="The network">
        <p>Looking…</p>
      </Card>
    );
  const isOld = now - newest.takenAt > FRESH_MILLIS;
  const show = (id: number) => {
    firstSeat.value = id;
    isPaused.value = false;
  };
  return (
    <>
      {isOld && (
        <p class="notice pinned">
          This is how it was {span(now - newest.takenAt)} ago. {isPaused.value ? "Press Resume" : "Touch the page"} to
          look again.
        </p>
      )}
      <Figures oldest={oldest} newest={newest} isOld={isOld} />
      <Proposals connection={connection} council={governance} now={newest.reading.time} />
      <Card title="The graph">
        <p>
          Each dot is one node telling the others what it has heard. From these alone, every node works out the same
          order.
        </p>
        <Graph graph={newest.graph} />
        <button
          type="button"
          class="quiet"
          onClick={() => {
            isPaused.value = !isPaused.value;
          }}
        >
          {isPaused.value ? "Resume" : "Pause"}
        </button>
      </Card>
      <Card title="Nodes">
        <Seats council={governance} graph={newest.graph} isOld={isOld} onChoose={show} />
        <SlowSeats council={governance} connection={connection} />
        <Convictions council={governance} />
        <small>
          The rate, the count of actions and the suspensions are checked. The rest is only how the node at{" "}
          {hostOf(newest.node)} sees it.
        </small>
      </Card>
    </>
  );
}

const roundsBehind = (graph: GraphJson, seat: SeatJson) =>
  seat.newestRound === null ? Infinity : graph.round - seat.newestRound;
const keepsUp = (graph: GraphJson, seat: SeatJson) => seat.connected && roundsBehind(graph, seat) < LAGGING_ROUNDS;

function Figures({ oldest, newest, isOld }: { oldest: Sample; newest: Sample; isOld: boolean }) {
  const { graph, reading } = newest;
  const seconds = Number(reading.time - oldest.reading.time) / 1000;
  const rate = Number(reading.position - oldest.reading.position) / seconds;
  const receipts = graph.receipts - oldest.graph.receipts;
  const waitSeconds = (graph.waitedSeconds - oldest.graph.waitedSeconds) / receipts;
  const figures = {
    [`nodes ${isOld ? "kept" : "keep"} up (${supermajority(graph.seats.length)} needed)`]: `${graph.seats.filter((seat) => keepsUp(graph, seat)).length} of ${graph.seats.length}`,
    "actions a second": seconds > 0 ? figure(Number(rate.toPrecision(2))) : "–",
    "average wait at this node": receipts > 0 ? `${waitSeconds.toFixed(2)} s` : "–",
    "actions so far": figure(reading.position),
  };
  return (
    <ul class="figures">
      {Object.entries(figures).map(([label, value]) => (
        <li key={label} class="card">
          <strong>{value}</strong> <small>{label}</small>
        </li>
      ))}
    </ul>
  );
}

function Seats({
  council,
  graph,
  isOld,
  onChoose,
}: {
  council: Council;
  graph: GraphJson;
  isOld: boolean;
  onChoose: (id: number) => void;
}) {
  const standing = (seat: SeatJson) => {
    const behind = roundsBehind(graph, seat);
    if (keepsUp(graph, seat)) return { tone: "good", words: isOld ? "kept up" : "keeps up" };
    if (!seat.connected) return { tone: "bad", words: "not connected" };
    return { tone: "slow", words: behind === Infinity ? "silent" : `${counted(behind, "round")} behind` };
  };
  const troubledFirst = graph.seats.toSorted(
    (left, right) => Number(keepsUp(graph, left)) - Number(keepsUp(graph, right)),
  );
  return (
    <ul class="seats">
      {troubledFirst.map((seat) => (
        <li key={seat.id}>
          <button
            type="button"
            class={`seat is-${standing(seat).tone}`}
            title="Show it in the graph"
            onClick={() => onChoose(seat.id)}
          >
            Node <SeatName council={council} id={seat.id} /> <small>{standing(seat).words}</small>
          </button>
        </li>
      ))}
    </ul>
  );
}

function SlowSeats({ council, connection: { client, once } }: { council: Council; connection: Connection }) {
  const look = () =>
    client.nodes.run(async (link, attempt) => {
      const { seats } = await link.json<{ seats: { id: number; slow: boolean }[] }>("/v1/seats", attempt);
      return {
        node: link.address,
        time: BigInt(Date.now()),
        ids: seats.filter(({ slow }) => slow).map(({ id }) => Number(id)),
      };
    }, once);
  const slow = useWatched(look, [], SLOW_SEATS_MILLIS).value;
  if (!slow?.ids.length) return null;
  return (
    <p class="waiting">
      Late or missing signatures, as {hostOf(slow.node)} saw them at {when(slow.time)}:{" "}
      {slow.ids.slice(0, MAX_SLOW_SEATS).map((id, place) => (
        <span key={id}>
          {place > 0 && ", "}node <SeatName council={council} id={id} withContact />
        </span>
      ))}
      {slow.ids.length > MAX_SLOW_SEATS && ` and ${slow.ids.length - MAX_SLOW_SEATS} more`}.
    </p>
  );
}

function Convictions({ council }: { council: Council }) {
  const { convictions, roster } = council;
  if (convictions.length === 0) return <p>No node has been suspended.</p>;
  return (
    <ul>
      {convictions.map(({ seatId, nodeKey, time }) => {
        const seat = roster.seats.find(({ id }) => id === seatId);
        const since = !seat
          ? "is suspended"
          : equal(seat.nodeKey, nodeKey)
            ? "still has its seat"
            : "is back under a new key";
        return (
          <li key={`${seatId} ${time}`} class="bad">
            Node <SeatName council={council} id={seatId} /> was proved to lie on {when(time)}, and {since}.
          </li>
        );
      })}
    </ul>
  );
}
