package labeljoin.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import labeljoin.control.admin.SchemaRegistry;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Schema;
import org.junit.jupiter.api.Test;

class LaterSchemaTest {
  @Test
  void aCopyAdoptsAddedFeaturesAndNeverDropsOne() {
    ControlCluster cluster = new ControlCluster(1, 3);
    Schema initial = cluster.getNode("n1").agent().getSchema();
    Schema.Feature added = new Schema.Feature("added", FeatureType.STRING, false, false);
    Schema later =
        new Schema(Stream.concat(initial.features().stream(), Stream.of(added)).toList());

    for (Schema offered : new Schema[] {later, initial, null}) {
      cluster.prepareMetadata = term -> SchemaRegistry.adoptLaterSchema(term, offered);
      Stream.of("n1", "n2", "n3").forEach(cluster::startNode);
      cluster.waitUntilHealthy();

      assertThat(cluster.getNode("n1").agent().getSchema()).isEqualTo(later);
    }
  }
}
