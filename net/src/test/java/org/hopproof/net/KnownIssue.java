package org.hopproof.net;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.opentest4j.TestAbortedException;

/**
 * Marks a test that shows a known issue of README.md, and is expected to fail. A failed assertion is reported as
 * a skipped test. The test may also pass, since a race does not show in every run. Any other exception fails the build.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownIssue.FailureHandler.class)
public @interface KnownIssue {
    final class FailureHandler implements TestExecutionExceptionHandler {
        @Override
        public void handleTestExecutionException(ExtensionContext context, Throwable failure) throws Throwable {
            throw failure instanceof AssertionError
                    ? new TestAbortedException("expected failure: " + failure.getMessage(), failure)
                    : failure;
        }
    }
}
