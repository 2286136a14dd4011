import type { Council } from "../../src/index.ts";

/** A seat's number, and then its operator's own words, which are never a link. The number stays, since anybody can write any name. */
export function SeatName({ council, id, withContact }: { council: Council; id: bigint | number; withContact?: true }) {
  const card = council.cards.find(({ seatId }) => Number(seatId) === Number(id));
  return (
    <>
      {String(id)}
      {card?.name && (
        <>
          {" "}
          <q dir="auto">{card.name}</q>
        </>
      )}
      {withContact && card?.contact && (
        <>
          {" "}
          (contact <q dir="auto">{card.contact}</q>)
        </>
      )}
    </>
  );
}
