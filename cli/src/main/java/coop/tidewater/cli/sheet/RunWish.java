package coop.tidewater.cli.sheet;

/**
 * @param name tells a new run from one that is resumed. The rows cannot, since next month's may be the same.
 * @param isNamed the user chose the name, and did not leave it to the file's
 * @param asWell the user's word that the sheet is not an unfinished one over again
 */
public record RunWish(String name, boolean isNamed, boolean asWell) {
    static final String HOW_TO_BEGIN = "To make a new run, give it a new name with --run";
}
