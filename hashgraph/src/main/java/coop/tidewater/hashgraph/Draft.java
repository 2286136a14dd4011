package coop.tidewater.hashgraph;

/**
 * What an event would be, were it made with certain parents.
 *
 * @param round the round that it must declare
 * @param endorsed how many witnesses of that round it would endorse, itself included
 * @param endorsesMore whether it would endorse a witness, of its round or the one before, that its self-parent does not
 */
public record Draft(long round, int endorsed, boolean endorsesMore) {}
