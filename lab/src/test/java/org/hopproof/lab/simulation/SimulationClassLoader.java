package org.hopproof.lab.simulation;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.SimpleRemapper;

/**
 * Defines the project's classes again for one simulation, so that its seed determines the whole run. Their keys and jitter
 * come from {@link SeededRandom}, and their parallel streams are sequential. Libraries stay shared.
 */
public final class SimulationClassLoader extends ClassLoader {
    private static final SimpleRemapper REMAPPER = new SimpleRemapper(
            Opcodes.ASM9,
            Map.of(
                    "java/security/SecureRandom",
                    Type.getInternalName(SeededRandom.class),
                    "java/util/concurrent/ThreadLocalRandom",
                    Type.getInternalName(SeededRandom.class),
                    "java/util/List.parallelStream()Ljava/util/stream/Stream;",
                    "stream",
                    "java/util/stream/IntStream.parallel()Ljava/util/stream/IntStream;",
                    "sequential"));

    private final Path classDirectory;

    private SimulationClassLoader(Path classDirectory) {
        super(SimulationClassLoader.class.getClassLoader());
        this.classDirectory = classDirectory;
    }

    /** Runs a {@link FaultSimulation}. The classes in {@code classDirectory}, if it exists, replace the product's. */
    public static void recordHistory(long seed, boolean isSealing, Path classDirectory, Path outputDirectory)
            throws ReflectiveOperationException {
        invokeMethod(classDirectory, FaultSimulation.class, "recordHistory", seed, isSealing, outputDirectory);
    }

    /** Calls a public static method of a new copy of {@code simulation}. Its arguments and result must be of the JDK's classes. */
    static Object invokeMethod(Path classDirectory, Class<?> simulation, String methodName, Object... arguments)
            throws ReflectiveOperationException {
        Method[] methods = new SimulationClassLoader(classDirectory)
                .loadClass(simulation.getName())
                .getMethods();
        return Arrays.stream(methods)
                .filter(method -> method.getName().equals(methodName))
                .findFirst()
                .orElseThrow()
                .invoke(null, arguments);
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith("org.hopproof.") || findLoadedClass(name) != null) {
            return super.loadClass(name, resolve);
        }
        String fileName = name.replace('.', '/') + ".class";
        Path copy = classDirectory.resolve(fileName);
        try (InputStream input = Files.exists(copy) ? Files.newInputStream(copy) : getResourceAsStream(fileName)) {
            if (input == null) {
                throw new ClassNotFoundException(name);
            }
            ClassWriter writer = new ClassWriter(0);
            new ClassReader(input).accept(new ClassRemapper(writer, REMAPPER), 0);
            byte[] bytes = writer.toByteArray();
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }
}
