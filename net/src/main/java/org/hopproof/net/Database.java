package org.hopproof.net;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.hopproof.core.BadInputException;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteOpenMode;

/** One SQLite connection whose transactions are durable on return. Thread-safe; calls are serialized. */
public final class Database implements Closeable {
    private static final int BUSY_TIMEOUT_MILLIS = 30_000;
    private static final Set<SQLiteErrorCode> ENVIRONMENT_ERRORS = Set.of(
            SQLiteErrorCode.SQLITE_BUSY,
            SQLiteErrorCode.SQLITE_CANTOPEN,
            SQLiteErrorCode.SQLITE_FULL,
            SQLiteErrorCode.SQLITE_IOERR,
            SQLiteErrorCode.SQLITE_NOMEM,
            SQLiteErrorCode.SQLITE_READONLY);

    @FunctionalInterface
    public interface RowReader<T> {
        T readRow(ResultSet row) throws SQLException;
    }

    @FunctionalInterface
    public interface Transaction {
        void run() throws IOException;
    }

    private final Path file;
    private final Connection connection;

    /** Opens {@code file}, which must exist. SQLite gives the rollback journal the mode of the file. */
    public Database(Path file) throws IOException {
        this(file, true);
    }

    /** Opens {@code file} in the journal mode that it has, so that another process may be writing to it. */
    public static Database openReader(Path file) throws IOException {
        return new Database(file, false);
    }

    private Database(Path file, boolean setsJournalMode) throws IOException {
        this.file = file;
        SqliteLibrary.load();
        SQLiteConfig config = new SQLiteConfig();
        config.resetOpenMode(SQLiteOpenMode.CREATE);
        config.setBusyTimeout(BUSY_TIMEOUT_MILLIS);
        if (setsJournalMode) {
            // TRUNCATE syncs the journal when it commits; DELETE would need synchronous=EXTRA to survive a power loss.
            config.setJournalMode(SQLiteConfig.JournalMode.TRUNCATE);
        }
        config.setSynchronous(SQLiteConfig.SynchronousMode.FULL);
        config.setPragma(SQLiteConfig.Pragma.SECURE_DELETE, "true");
        try {
            connection = config.createConnection("jdbc:sqlite:" + file.toUri());
        } catch (SQLException e) {
            throw createFailure(e);
        }
    }

    public synchronized <T> List<T> queryRows(String sql, RowReader<T> reader) throws IOException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            List<T> values = new ArrayList<>();
            while (rows.next()) {
                values.add(reader.readRow(rows));
            }
            return values;
        } catch (SQLException | BadInputException e) {
            throw createFailure(e);
        }
    }

    public long readPragma(String name) throws IOException {
        return queryRows("PRAGMA " + name, row -> row.getLong(1)).get(0);
    }

    public synchronized void executeStatement(String sql) throws IOException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        } catch (SQLException e) {
            throw createFailure(e);
        }
    }

    /** Returns the number of changed rows. */
    public int updateRow(String sql, @Nullable Object... parameters) throws IOException {
        return updateRows(sql, Collections.singletonList(parameters));
    }

    /** Executes {@code sql} once for each parameter array, and returns the number of changed rows. */
    public synchronized int updateRows(String sql, List<@Nullable Object[]> parameterArrays) throws IOException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            int rowCount = 0;
            for (@Nullable Object[] parameters : parameterArrays) {
                for (int i = 0; i < parameters.length; i++) {
                    statement.setObject(i + 1, parameters[i]);
                }
                rowCount += statement.executeUpdate();
            }
            return rowCount;
        } catch (SQLException e) {
            throw createFailure(e);
        }
    }

    public synchronized void runTransaction(Transaction transaction) throws IOException {
        executeStatement("BEGIN IMMEDIATE");
        try {
            transaction.run();
            executeStatement("COMMIT");
        } catch (IOException | RuntimeException e) {
            try {
                executeStatement("ROLLBACK");
            } catch (IOException rollbackFailure) {
                // SQLite has already rolled back after a full disk or an I/O error.
                e.addSuppressed(rollbackFailure);
            }
            throw e;
        }
    }

    /** Returns whether {@code failure} comes from the disk, the permissions or a lock, and says nothing of the content. */
    public static boolean isEnvironmentFailure(IOException failure) {
        return failure.getCause() instanceof SQLException cause
                && ENVIRONMENT_ERRORS.contains(SQLiteErrorCode.getErrorCode(cause.getErrorCode() & 0xFF));
    }

    /** Returns whether {@code failure} comes from the file's content. */
    public static boolean isCorruption(IOException failure) {
        return failure.getCause() instanceof BadInputException
                || (failure.getCause() instanceof SQLException && !isEnvironmentFailure(failure));
    }

    /** Reads the whole file, and fails with a {@linkplain #isCorruption corruption} if its structure is damaged. */
    public void checkIntegrity() throws IOException {
        String result =
                queryRows("PRAGMA quick_check(1)", row -> row.getString(1)).get(0);
        if (!result.equals("ok")) {
            throw createFailure(new BadInputException(result));
        }
    }

    private IOException createFailure(Exception cause) {
        return new IOException(file + ": " + cause.getMessage(), cause);
    }

    @Override
    public synchronized void close() throws IOException {
        try {
            connection.close();
        } catch (SQLException e) {
            throw createFailure(e);
        }
    }
}
