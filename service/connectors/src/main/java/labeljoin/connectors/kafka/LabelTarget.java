package labeljoin.connectors.kafka;

import java.util.concurrent.CompletableFuture;
import labeljoin.api.v1.Discovery;
import labeljoin.api.v1.LabelBatch;
import labeljoin.api.v1.LabelReceipt;
import labeljoin.client.LabeljoinClient;

/** The calls of a {@link LabeljoinClient} that a connector makes. Thread-safe. */
public interface LabelTarget {
  CompletableFuture<LabelReceipt> sendBatch(LabelBatch batch);

  CompletableFuture<Discovery> getDiscovery();

  static LabelTarget wrapClient(LabeljoinClient client) {
    return new LabelTarget() {
      @Override
      public CompletableFuture<LabelReceipt> sendBatch(LabelBatch batch) {
        return client.sendLabelsForReceipt(batch);
      }

      @Override
      public CompletableFuture<Discovery> getDiscovery() {
        return client.getDiscovery();
      }
    };
  }
}
