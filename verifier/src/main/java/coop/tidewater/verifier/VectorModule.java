package coop.tidewater.verifier;

/**
 * Loads the Vector API while the program runs, as the JDK does for its own agents. With {@code --add-modules}, which works too, the JVM
 * begins the output of every command with a warning that the module is incubating.
 */
public final class VectorModule {
    public static final String JAVA_OPTION = "--add-exports=java.base/jdk.internal.module=ALL-UNNAMED";

    private static final String NAME = "jdk.incubator.vector";

    private static volatile boolean isForgone;

    private VectorModule() {}

    /** For a run that an ahead-of-time cache is made from. The JVM cannot make one after a module was loaded late. */
    public static void forgo() {
        isForgone = true;
    }

    /** To be called before any class that uses the module is loaded. False if it is not to be had. */
    public static boolean load() {
        if (ModuleLayer.boot().findModule(NAME).isPresent()) {
            return true;
        }
        if (isForgone) {
            return false;
        }
        try {
            Class.forName("jdk.internal.module.Modules")
                    .getMethod("loadModule", String.class)
                    .invoke(null, NAME);
            return true;
        } catch (ReflectiveOperationException absent) {
            return false;
        }
    }
}
