package org.hopproof.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;

/** The service through which the lab, where it is installed, adds its commands and resolves {@code --lab}. */
public interface LabExtension {
    static Optional<LabExtension> findInstalled() {
        return ServiceLoader.load(LabExtension.class).findFirst();
    }

    List<Class<?>> getCommands();

    LabTarget openLab(Path directory) throws IOException;
}
