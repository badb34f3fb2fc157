package dev.headstart.scorer;

import java.util.List;
import java.util.function.Supplier;

/**
 * A provider's scorer with a model id that is never empty. Every call runs with the provider's
 * class loader as the thread's context class loader, through which libraries find their resources.
 */
final class LoadedScorer implements Scorer {
  private final Scorer delegate;
  private final ClassLoader classLoader;
  private final String modelId;

  LoadedScorer(Scorer delegate, ClassLoader classLoader, Supplier<String> defaultModelId) {
    this.delegate = delegate;
    this.classLoader = classLoader;
    String reportedId = callWithClassLoader(classLoader, delegate::getModelId);
    modelId = reportedId.isEmpty() ? defaultModelId.get() : reportedId;
  }

  static <T> T callWithClassLoader(ClassLoader classLoader, Supplier<T> call) {
    Thread thread = Thread.currentThread();
    ClassLoader previous = thread.getContextClassLoader();
    thread.setContextClassLoader(classLoader);
    try {
      return call.get();
    } finally {
      thread.setContextClassLoader(previous);
    }
  }

  @Override
  public float[] score(List<String> texts) {
    return callWithClassLoader(classLoader, () -> delegate.score(texts));
  }

  @Override
  public float[] score(List<String> texts, List<String> languages) {
    return callWithClassLoader(classLoader, () -> delegate.score(texts, languages));
  }

  @Override
  public String getModelId() {
    return modelId;
  }

  @Override
  public void close() {
    callWithClassLoader(
        classLoader,
        () -> {
          delegate.close();
          return delegate;
        });
  }
}
