export {
  type Access,
  accessOf,
  approvalOf,
  awaitsKey,
  type Board,
  type Bylaws,
  confirmed,
  empowers,
  firstKey,
  hasKey,
  hasLapsed,
  hasReader,
  isLocked,
  isOffered,
  isSameMotion,
  isSameRun,
  type KeyChange,
  keeps,
  localMonthOf,
  type Mandate,
  type Monthly,
  type Motion,
  mandateCalled,
  monthliesOf,
  monthOf,
  NO_BOARD,
  nameOf,
  openMonths,
  takesBack,
  type Vote,
  votingKey,
  withdrawalOf,
} from "./access.ts";
export { type AccountExport, exportAccount, exportAsJson } from "./account-export.ts";
export {
  Action,
  actionId,
  type Change,
  creditOf,
  issueIn,
  MAX_POST_BYTES,
  Operation,
  type PayDebt,
  partsOf,
  type Role,
  type Row,
  type SingleChange,
  salted,
  signAction,
} from "./actions.ts";
export { type Bill, type Billing, billingOf } from "./billing.ts";
export { type Genesis, type Roster, type Seat, signerIndices, supermajority } from "./blocks.ts";
export { Book, codeInLink, debtOfLink, inVersion3, paymentOf } from "./book.ts";
export { type PaidDebt, paidDebtOf, paidDebtsOf } from "./books.ts";
export { dayOf, periodOf, startOfMonth } from "./calendar.ts";
export {
  type Claim,
  type ClaimChange,
  changeClaim,
  claimCode,
  claimCodeIn,
  claimKey,
  LAST_DAY,
  slotOf,
} from "./claims.ts";
export { Client, type ClientOptions, MAX_AGE_MILLIS } from "./client.ts";
export { ClosedSpace, type Legibility, MAX_SEALED_BYTES, MAX_SEALINGS, type Opened } from "./closed/closed-space.ts";
export { hasPaidMonth } from "./collected.ts";
export { approvalsNeeded, type Council, councilOf, deadlineOf, PROPOSAL_LIFE_MILLIS, votesFor } from "./council.ts";
export { favourQuickStart, type Signer, SigningKey } from "./crypto.ts";
export { type Ending, isNever, settle } from "./deadline.ts";
export { type Debt, isSameDebt } from "./debt.ts";
export type { Found } from "./discovery.ts";
export { collectionOfDue, type Due, Dues, debtOf, forgivenessOf, isInArrears, paymentOfDue } from "./dues.ts";
export { type FurtherColumns, invitationsAsCsv, statementAsCsv, statementAsOfx } from "./export.ts";
export { pause, type Trying } from "./failover.ts";
export { cursorAfter, type Following, feed } from "./feed.ts";
export { type AccessChange, type Forecast, forecast, forecastFrom } from "./forecast.ts";
export { handOver, handOverForGood, prepareFor, type Stranded, strandedBy, takeOver } from "./hand-over.ts";
export { changeOf, type Line, LinePage, pageOf, walkPage } from "./lines.ts";
export {
  acceptInvitation,
  attestName,
  checkInvitation,
  draftInvitation,
  formatLink,
  INVITATION_DAYS,
  InvitationDraft,
  type Inviting,
  invitationOf,
  inviteMember,
  isNameOf,
  Link,
  type LinkOf,
  type NameCard,
  parseLink,
} from "./links.ts";
export { entriesOf } from "./lists.ts";
export { ACTION_LIFE_MILLIS, Member } from "./member.ts";
export { accountName, formatKeyFile, type KeyFile, parseAccountName, parseKeyFile } from "./names.ts";
export { keyCode, type NewKey, parseKeyCode, provePossession } from "./new-key.ts";
export { nodeAddress } from "./node.ts";
export { numberAt } from "./numbering.ts";
export { LooksLikeRent, LooksPaid, type Meaning, meaningOfPayment, namedAmong, offersAmong } from "./offers.ts";
export { asSearched, paymentOfOldRequest, rowsPaidInVersion1 } from "./old-requests.ts";
export { type Opening, sealedReferenceIn } from "./opening.ts";
export {
  AlreadyPaid,
  AlreadyWaiting,
  type Collected,
  type Delivery,
  type Errand,
  NotSent,
  Outbox,
  type OutboxOptions,
  type OutboxStore,
} from "./outbox.ts";
export type { Outcome, Verdict } from "./outcome.ts";
export {
  PaymentRun,
  type Progress,
  payRun,
  progressOf,
  RunRefused,
  rowsBesideDebts,
  runAsKnown,
  skippedRows,
  unpaidRows,
  whySkipped,
} from "./pay-run.ts";
export { foldName, isSameName } from "./payment-name.ts";
export {
  type Constitution,
  isContested,
  isVotedDown,
  isWon,
  type Poll,
  PollQuestion,
  pollOfTerm,
  type Roll,
  type Slate,
} from "./polls.ts";
export { hasAccount, type Query, queries, type Reading } from "./queries.ts";
export type { Paid } from "./receipt-book.ts";
export {
  AnyEntry,
  Entry,
  meaningOf,
  movementsOf,
  type Payment,
  type PaymentEntry,
  Receipt,
  type Ruling,
} from "./receipts.ts";
export { ABSENT, type Fee, type RecordWrite } from "./records.ts";
export { mayBeCalled, ReferenceReader, type Unsealed } from "./reference-reader.ts";
export { handOverReferences, hasPublicName, shareReferences } from "./references.ts";
export {
  type Invited,
  type InvitingMany,
  inviteRegister,
  isOpeningBalance,
  planRegister,
  type RegisterPlan,
  type RegisterRow,
  registerSecret,
  USUAL_REGISTER,
} from "./register.ts";
export {
  amountOfMonth,
  amountOn,
  changeRent,
  isStated,
  monthOfDay,
  NOTICE_DAYS,
  nextMonthOf,
  type Rent,
  type RentChange,
  type RentOffer,
} from "./rent.ts";
export type { MandateTerms, OfferedRent, Rents, RunningRent } from "./rents.ts";
export { REPEAT_MILLIS, rowsPaidBefore, rowsThatStandTwice } from "./run-review.ts";
export { type Escrow, type Hold, idOf, isUpTo, type Payout, payersOf, type Schedule, utcDayAt } from "./schedule.ts";
export {
  approvalOfSchedule,
  isScheduleApproved,
  type OpenSchedule,
  payOut,
  rowsOfSchedule,
  type ScheduleDraft,
  type ScheduledRow,
  type ScheduleOperation,
  Schedules,
  sendingsOf,
} from "./schedules.ts";
export { ActionClosed, isDenial, NoAnswer, OutcomeUnknown, Outdated, type Reason, Setback } from "./setback.ts";
export { sharesOf } from "./shares.ts";
export {
  type Dialect,
  namesOfSheet,
  type RegisterSheet,
  registerOfSheet,
  rentsOfSheet,
  rowsOfSheet,
  sharesOfSheet,
} from "./sheet.ts";
export { sorts, type Tenancy } from "./sorts.ts";
export { ballotsOf, clearPoll, drawRoll, Refused, votersOf } from "./space-polls.ts";
export { type FoundRecord, SpaceRecords } from "./space-records.ts";
export { answerTo, findSpaces, parseAnswer, searchable } from "./spaces.ts";
export type { Account, AccountCard, Governance, Proposal, Space, WholePost } from "./state.ts";
export { type CreditLine, spendable } from "./state.ts";
export {
  beginningOf,
  entryAt,
  type Fate,
  type Footing,
  fateOf,
  type Period,
  type ProvedStatement,
  rowsBefore,
  type Statement,
  type StatementRow,
  statement,
} from "./statement.ts";
export { type CheckedStatement, checkStatementProof, isStatementProof, statementProof } from "./statement-proof.ts";
export { type CheckedTally, checkTallyProof, isTallyProof, tallyProof } from "./tally-proof.ts";
export type { Range, Sort } from "./tree.ts";
export { type DecimalMark, Unit } from "./unit.ts";
export { type Check, Unproved } from "./unproved.ts";
export { type Learnt, Verifier } from "./verifier.ts";
export type { Collection, RentOperation } from "./volley.ts";
export { asMoved } from "./voter.ts";
export { concat, decode, equal, fromHex, Malformed, toHex } from "./wire.ts";
