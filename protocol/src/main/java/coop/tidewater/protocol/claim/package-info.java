/**
 * What one account owes another (docs/MEMBERS.md). A {@link coop.tidewater.protocol.claim.Claim} lies in both parties' trees, under a {@code ClaimKey}. A {@code ClaimChange}
 * makes or ends one, and ordinary payments pay it, by its name or by a {@code ClaimCode}.
 *
 * <p>These are the exact rules, for those who check the ledger or model it. docs/PROTOCOL.md has the formats, and the numbers of the
 * operations and sorts.
 *
 * <h2>Paying a debt</h2>
 *
 * <p>Operation 102 gives a line with the debt's name as its reference. The first verdict that applies is given. If the debt:
 *
 * <ul>
 *   <li>does not exist, is declined, or has another secret: <em>no such claim</em>, or <em>not due</em> for a month that its running rent
 *       does not owe.
 *   <li>is paid or forgiven in full: <em>already paid</em>.
 *   <li>has another sum paid: <em>paid meanwhile</em>, with that sum as {@code created}.
 *   <li>has less left than {@code amount}: <em>beyond claim</em>.
 *   <li>is a month that has not begun, and is not the next such month that is unsettled: <em>not due</em>.
 *   <li>needs a record for which the payer has no room: <em>over budget</em>. A whole month that has begun needs none, unless it passes
 *       over an unpaid one, or a treasury owes more.
 * </ul>
 *
 * <p>Once it has ended, the record is kept of:
 *
 * <ul>
 *   <li>an invoice or a refund: for ever, so its name is never free again.
 *   <li>a month: for 400 days, or without room until it is over. No new mandate can include a settled month, or one that is over.
 *   <li>a request's date: until the request is 400 days old, and gets <em>request too old</em>.
 *   <li>the terms of any request, but for a dated one without a name, and of a row with a reference: for ever.
 * </ul>
 *
 * <p>An officer's approval of paying a claim ends when that is declined or settled, and motion 12 also when more of it is paid. A refund
 * of a month gets <em>claim exists</em> if an invoice has its name. A payment of several months names no part.
 *
 * <p>A transfer, a row or a request whose reference is a claim's name gets the first answer that applies under that name:
 *
 * <ul>
 *   <li>Something is owed that has begun: It pays that, the oldest first, or gets <em>beyond claim</em>. While there is a rent or a month
 *       owed, only months count. Otherwise an accepted invoice and a refund count together, and are paid in that order. An offered
 *       invoice counts only if no refund is open.
 *   <li>A month that is not over is settled: <em>already paid</em>.
 *   <li>There is a rent: <em>not due</em>.
 *   <li>An invoice or a refund has been paid or forgiven: <em>already paid</em>.
 *   <li>Otherwise: It is an ordinary payment.
 * </ul>
 *
 * <p>A row without a reference bears its run's name, but only for rents. A batch skips a row that this refuses, or that goes to no claim
 * and whose request is already paid. Version 2 calls all skipped rows <em>already paid</em>.
 *
 * <p>An invoice ends when it is paid, forgiven or declined. Unless it was declined, a further payment under its name is refused. An
 * invoice that is still open can be refunded up to what is paid of it.
 *
 * <p>Accepting, declining and forgiving need an open claim, and otherwise get <em>no such claim</em>. So do an answer with another amount,
 * and declining what is accepted. Accepting again, or forgiving the same total, is done and changes nothing. Forgiving a lower total gets
 * <em>unfit change</em>. A refund of no more than before gets <em>claim exists</em>, and so does a bill whose name has an invoice or its
 * refund on record. Forgiving more than is unpaid, or refunding more than is paid, gets <em>beyond claim</em>.
 *
 * <h2>Rents</h2>
 *
 * <p>Version 4 differs by its missing {@linkplain coop.tidewater.protocol.Mend mends}. Two accounts have one rent of each name. A month is <em>fixed</em> once any of it is paid or forgiven, or a later month is settled.
 * No change alters a fixed month.
 *
 * <ul>
 *   <li>{@code rent offer} (landlord): States an amount, a first day and perhaps a last. It replaces an earlier offer, and owes nothing.
 *       The first day's month must not be over, and neither it nor a later one be fixed.
 *   <li>{@code rent withdraw}, {@code rent decline} (landlord, tenant): Ends the offer. So does a change, an end or a notice that alters
 *       the running rent.
 *   <li>{@code rent accept} (tenant): Owes the offer from its first day, even if that is past, unless a month from then on has been fixed
 *       since. A running rent of that name keeps its earlier days, unless they await confirmation, and gives up the later ones.
 *       The mandate is for the ceiling. If one was running and not held, it keeps as much of its amount as any unsettled day costs, and all
 *       of it while a fixed month is owed.
 *   <li>{@code rent change} (landlord): Sets the amount from a day on, up to the last day. If any day gets dearer, the amount must be
 *       within the ceiling, and the day at least 30 days after today in UTC. For more, make a new offer.
 *   <li>{@code rent end} (landlord): Sets the last day, which may be past. It can never be moved later.
 *   <li>{@code rent leave} (tenant): The same, but at least 30 days after today in UTC.
 *   <li>{@code mandate cancel} (tenant): Stops only the collection. <b>The rent goes on, and every month is owed.</b> The same applies if
 *       the account is closed, or a change of keys holds the mandate.
 *   <li>{@code rent allow} (tenant): Sets the ceiling, and resumes the collection. It must cover every unpaid day's amount from this
 *       month on. It is too late once the last month is settled.
 * </ul>
 *
 * <p>A rent can have 12 changes of amount, its start and end included, among the days that are not settled, and can always be ended. For
 * a treasury, one officer or its own key can withdraw, decline, or make an offer or a change that makes no day cheaper. All else takes
 * the quorum.
 *
 * <p>A rent's mandate ends by itself once the rent has ended and every month is settled.
 *
 * <ul>
 *   <li>A collection is for all that is left of one month that has begun, if the mandate covers that.
 *   <li>Coming months are paid in their order, each once the one before is paid in full. One can be forgiven only once a part of it is
 *       paid. Forgiving all that is left of a month gets <em>not due</em> if it would fix one that has not begun or awaits confirmation.
 *   <li>A month can be refunded for at least 400 days after it was settled, or until it is over if the tenant's quota is full.
 *   <li>Once its last settled month is over, the name of an ended rent that owes nothing is an ordinary reference again.
 *   <li>A held rent can be paid by hand, but nobody can collect it, or forgive a month that is not yet owed.
 * </ul>
 *
 * <p>A change of a rent is refused with:
 *
 * <ul>
 *   <li><em>no such claim</em>: no such offer or rent, other terms than the offer's, an amendment after the last day, or allowing a rent
 *       that the tenant set up.
 *   <li><em>claim exists</em>: an offer of the terms that are accepted already.
 *   <li><em>not due</em>: an offer or acceptance whose first month, or a later one, has a claim; an offer whose first month is over.
 *   <li><em>beyond ceiling</em>, and then <em>short notice</em>: a raise. The first is also for a ceiling that is too low, and the second
 *       for a tenant's notice.
 *   <li><em>unfit change</em>: a later last day, over 12 steps, a 17th mandate, or one account on both sides.
 *   <li><em>mandate exists</em>: a mandate of that name that is not a monthly one to that landlord.
 *   <li><em>key held by roster</em>: accepting or allowing for a seated operator's account.
 * </ul>
 *
 * <h2>A rent that the tenant sets up</h2>
 *
 * <p>A monthly mandate starts one without an offer, from a month that follows all settled ones. It skips months that are over. Its
 * ceiling is its amount. The landlord can change or end it, or offer terms in its place. Until those are accepted:
 *
 * <ul>
 *   <li>It counts among the landlord's arrears, and {@code mandate collect} without names takes it, only once they have collected from
 *       that payer by name or with {@code --new}, or the payer has accepted another of their rents.
 *   <li>A month that bounces is fixed.
 *   <li>{@code mandate cancel} ends it. Every month that has begun everywhere stays owed and is fixed, as do those that were fixed
 *       before. Only the tenant can then pay them, unless a new mandate of that name covers them. Another name is another rent, which
 *       owes this month anew.
 *   <li>A held mandate leaves those months owed too, but none if it is held in its first. Later ones become owed when the tenant confirms
 *       it.
 *   <li>If the tenant's quota has no room to fix such months, they stay owed without being fixed.
 * </ul>
 *
 * <p>If it ends or is held, each unpaid month through the one that it is at UTC−12 gets a claim, or without room becomes firm. Sort 30 is
 * written by the recipient's first due collection or the payer's acceptance, and goes when no rent or month is left.
 *
 * <p>Under the name of an accepted rent, {@code mandate monthly} only permits collections of up to its amount, and changes no debt. It
 * too is refused unless its month follows all settled ones.
 *
 * <h2>Requests</h2>
 *
 * <p>A {@code made} over an hour after the block's time gets <em>not due</em>. A request that counts as paid is told so instead, whatever
 * its date.
 *
 * <ul>
 *   <li>In operation 102, a request that was made after the founding, and under version 4, is <em>dated</em>. It is paid if the payer's
 *       sort 39 has its mark and date, or sort 6 has its mark with that date or a later one. It goes into sort 39, and with a name also
 *       into sort 6, with the date 0 if its mark is new there.
 *   <li>Any other request, and any in operation 35 or 60, is known by its terms alone. It is paid if sort 6 has its mark, or sort 39 its
 *       mark and date. It goes into sort 6 with its {@code made}, or else the block's second. If it is named like one of the payer's
 *       runs, or would be a dated one that has lapsed, it gets <em>request too old</em>.
 *   <li>A row with a reference goes into sort 6 too, with the block's second unless a later one is there. It is skipped if a request
 *       with its mark is on record, and it goes to no claim.
 *   <li>So that operation 60 cannot repeat it, a treasury's payment of its own claim in operation 102 goes there too, if it owes more
 *       under that name, in debts of any kind, accepted or not.
 *   <li>A request that counts as paid by another's record gets <em>claim exists</em> while something is owed under its name. Name that
 *       debt instead.
 *   <li>With a {@code code}, operation 35 pays that invoice or nothing, and leaves no record. With a secret of 0, the debtor pays
 *       whatever it owes under that reference. In operation 60 the code's debtor must be the treasury, and its secret is ignored: it pays
 *       what is owed under that name or nothing, and is known by its terms. If {@code left} is not 0, no record stops the payment, but it
 *       gets <em>no such claim</em> unless exactly that much remains under its name.
 * </ul>
 *
 * <h2>What older versions lost</h2>
 *
 * <p>The verdict is <em>cannot tell</em> in these cases. Operation 35 can lift only the first.
 *
 * <ul>
 *   <li>A member's request: it was made up to an hour after version 1's last block, or has no date on such a network.
 *   <li>A request by its terms, or a row that goes to no claim: the payer's sort 5 has a {@code completeFrom}, and its filter in sort 7
 *       is missing, incomplete or has the mark. Rows ask only the filter of requests.
 *   <li>A payment with a name that is no claim's, a sealed one, or a new mandate: the payer's {@code Collected} has a mark of version 1
 *       for an open month that matches no mandate, or one of version 1 or 2 for the later of two open months.
 *   <li>A refund: the invoice had been over for 400 days before version 4 and has none on record, or is in the seller's sort 40.
 * </ul>
 */
package coop.tidewater.protocol.claim;
