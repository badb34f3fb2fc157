package dev.headstart.lambda;

import dev.headstart.core.config.FunctionsConfig;
import dev.headstart.core.config.SecurityConfig;
import dev.headstart.core.task.FunctionEndpoint;
import java.util.Optional;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;

/** Creates the endpoint of {@code functions.kind: lambda}, with AWS's usual credential chain. */
public final class LambdaEndpointFactory implements FunctionEndpoint.Factory {
  @Override
  public FunctionsConfig.Kind getKind() {
    return FunctionsConfig.Kind.LAMBDA;
  }

  @Override
  public FunctionEndpoint createEndpoint(FunctionsConfig config, SecurityConfig security) {
    return new LambdaEndpoint(
        config,
        security,
        Optional.ofNullable(System.getenv("AWS_REGION")),
        DefaultCredentialsProvider.builder().asyncCredentialUpdateEnabled(true).build());
  }
}
