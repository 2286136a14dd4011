import { useSignal } from "@preact/signals";
import { findSpaces, queries, type Role, type Space } from "../../src/index.ts";
import { ConfirmedForm } from "../confirmation.tsx";
import { Card, Choice, Field, type Fields, Form, useEvery } from "../parts.tsx";
import type { Session } from "../session.ts";
import { counted } from "../words.ts";

const REFRESH_MILLIS = 10_000;
const OPEN = "Anyone";

export function Spaces({ session }: { session: Session }) {
  const found = useSignal<{ number: bigint; space: Space }[] | undefined>(undefined);
  const find = async (field: Fields) => {
    const words = field("space");
    if (/^\d{1,18}$/.test(words)) location.hash = `spaces/${words}`;
    else found.value = await findSpaces(session.connection.client, words, session.connection.once);
  };
  const create = (field: Fields) => ({
    title: `Start the space “${field("name")}”?`,
    says: [`${field("who")} may join it. It starts at once, and cannot be renamed or closed. Anyone can read it.`],
    button: "Yes, start it",
    act: () => session.outbox.send({ kind: "createSpace", name: field("name"), open: field("who") === OPEN }),
  });
  return (
    <div class="columns">
      <OwnSpaces session={session} />
      <div>
        <Card title="Find a space">
          <Form button="Look" onSubmit={find}>
            <Field label="Its name or number" name="space" />
          </Form>
          <ul class="lines" aria-label="Spaces found">
            {found.value?.map(({ number, space }) => (
              <Line key={String(number)} number={number} space={space} />
            ))}
          </ul>
          {found.value?.length === 0 && <p role="status">None was found.</p>}
        </Card>
        <Card title="Start a space">
          <ConfirmedForm button="Start it" review={create}>
            <Field label="Its name" name="name" />
            <Choice label="Who may join" name="who" options={[OPEN, "Only those invited"]} />
          </ConfirmedForm>
        </Card>
      </div>
    </div>
  );
}

function OwnSpaces({ session }: { session: Session }) {
  const roles = session.record?.roles ?? [];
  const numbers = roles.map(({ space }) => space);
  const spaces = useSignal(new Map<bigint, Space | undefined>());
  useEvery(REFRESH_MILLIS, async () => {
    const readings = numbers.length > 0 ? await session.connection.readAll(numbers.map(queries.space)) : [];
    spaces.value = new Map(numbers.map((number, index) => [number, readings[index]?.value]));
  }, [numbers.join()]);
  return (
    <Card title="Your spaces">
      {roles.length === 0 && <p class="faint">You are in no space yet. Look for your co-op's by its name.</p>}
      <ul class="lines">
        {roles.map(({ space: number, role }) => (
          <Line key={String(number)} number={number} space={spaces.value.get(number)} role={role} />
        ))}
      </ul>
    </Card>
  );
}

function Line({ number, space, role }: { number: bigint; space: Space | undefined; role?: Role }) {
  return (
    <li>
      <span class="grow">
        <a href={`#spaces/${number}`}>
          <bdi>{space?.name || `Space ${number}`}</bdi>
        </a>
        <small>
          Space {String(number)}
          {space && ` · ${counted(space.members, "member")} · ${counted(space.posts, "post")}`}
        </small>
      </span>
      {role && <span class="tag">{role}</span>}
    </li>
  );
}
